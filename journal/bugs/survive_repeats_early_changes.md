# `survive` repeated what a step changed before its `backward`

**How it showed.** After a recovery the weights silently differed from those of a run without faults, if the interrupted step had already changed

- a trained parameter, as by a decay in `forward`. A momentum encoder that nobody has frozen counts as trained;
- a value of `State`;
- or a buffer or a frozen parameter before its first `forward` with gradients, as by a momentum update in the loop, or a `forward` under `no_grad()`.

The opposite happened after a validation with neither `eval()` nor `no_grad()`: what the loop then did to buffers and frozen parameters could be taken back.
That was a regression of [survive_keeps_half_a_step](survive_keeps_half_a_step.md).

**Found by** [two](review-leaving.md) [reviewers](review-training.md), and a last case by [a third](review-loops.md).

**Cause.** Only parts of the state were copied, and at a guessed moment. `state.noise *= 0.9` looks the same at the start of a step, which is repeated, and at the end of an epoch, which is not.

**Fix.** Each step starts with a snapshot of the whole state (`_snapshot.py`), and a recovery goes back to it. The start is seen and not guessed (`_step_start.py`): the frames that were running as `state.step` changed
are traced, and one that jumps back to before that place has come to the top of the loop. The checksums, the versions, the list of changing parameters and the error for half a step are gone.
So a failure amid `LBFGS`, or between two optimizers, is now outlived too.

A recovery goes back only to the step's first `forward` or `backward`, the moment used before, if [a start from the top does not repeat the step](survive_loses_guarded_changes.md).
A second loop's first round, and a step under a debugger, [were mended later](survive_repeats_early_counts.md).

**Tests.** The scenario `survive_repeats_early_changes`, and `Torch.ALoopOfAnyShapeGoesBackToTheStartOfItsStep`, which interrupts 15 loops at every communication. The checks of `survive_keeps_half_a_step` and
`survive_misjudges_changed_weights` no longer accept an error. Four whole programs, with data loaders, schedulers and accumulation, each met 12 kills at random times, and gave the bits of gloo and of a run without faults.

**Cost.** The state takes twice its memory, frozen parameters included, and `state_dict` is called at each step. Python code in `train` runs slower while it is traced. These are single runs of one rank with Adam:

| processor time of a step, and peak memory | before | after |
|---|---|---|
| 40 tiny tensors | 2.6 ms | 5.9 ms |
| 25 million weights | 459 ms, 886 MB | 456 ms, 1,220 MB |
| 40 tiny tensors, and a log of 10,000 dictionaries in `State` | 2.9 ms | 87 ms |

**Attempts that failed.**

- To guess an earlier beginning [undid the ends of epochs](survive_takes_back_too_much.md).
- To go back to the moment at which `state.step` changed needs no tracing, but loses the `state.batch += 1` that follows it in the documented loop. It was not built.
- To go back always to the top repeats a whole epoch of `for state.epoch in range(state.epoch, 10)`.

**What remains** is [some changes before the first `forward`](survive_has_no_exact_start.md), and [plain attributes of modules](survive_misses_plain_attributes.md), whose case has moved to a check of its own.
