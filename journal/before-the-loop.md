# What `train` finds before its loop

[The one path](one-path.md) has replaced this choice.

After a failure, `train` found the state of the last commit. What it derived from that before its loop, such as a base rate, a frozen copy of the model or the parameters that `DistributedDataParallel` reduces, then differed from a run without faults. Of a tester's 66 loops, several [gave other weights](bugs/survive_setup_reads_trained_state.md) for that reason.

| what a later call finds | what goes wrong with no error |
|---|---|
| the commit | `base = optimizer.param_groups[0]["lr"]`, and `reference = deepcopy(model)` |
| the first state | `islice(stream, state.step, None)`, `best = state.best`, and a log that is truncated `if state.step == 0` |
| **the first models, optimizers and schedulers, and the commit's other values** | `first = state.epsilon` as the base of a decay |

No choice serves all programs, since `x = state.x` may begin a constant or a variable that the rounds keep equal to the attribute. A refusal of such reads would also refuse a line that prints the step. Scripts read their own values to learn where they are, and read models to set things up, so the third was chosen. Only it was built.

The first state is a second checkpoint, which is saved once, and [given to the present disks after each restore](bugs/training_folder_decays_on_own_disks.md). In every commit it would have been copied at every step. A copy in each process would have given a later job its own initial weights, which differ if the program sets no seed. A commit of an older format has no such checkpoint, and becomes the beginning itself.

**Cost.** A rank keeps one more version of the first state, which has no moments of an optimizer yet, and a recovery restores it too. A job with a folder waits for the disk once before it trains. These were not measured.

A later job may only evaluate, and make no loop. That is known only when `train` returns, so it is then called again with the committed models.
