# Hooks, and random numbers on the way back

## The problem

`survive` gave other weights after a kill, with no error, if a hook kept a counter, or if `train` called `torch.manual_seed` or drew a number before its loop. Both were only rules in the guide.
The guide's own loop over epochs was wrong too if the data set drew random numbers, since `islice` loads what it skips. And `restore` did not help a program that kept what it had drawn, since each call drew from another state.
[The internal page](../docs/internals/training.md) describes the result.

## Hooks

| option | verdict |
|---|---|
| Refuse a hook whose fingerprint changes, as for communication hooks. | It refuses every hook that logs or keeps activations. |
| Commit all that a hook reaches. | A method of a trainer reaches data sets and loggers, and a replacement would get another process's constants. |
| **Commit what its code names, once that has changed.** | Chosen. Each variable costs a copy at the start, and a comparison at each commit. |

A closure also shares variables that `train` assigns, such as a count of skipped batches. To restore those would break a correct program, so only names that the hook declares `nonlocal` or `global` are assigned.
The first version refused a hook that named the list of its own handles.

## Random numbers

Nothing that the library sees tells the last draw of the preparations from the first of a step. Only the last option was built.

| option | verdict |
|---|---|
| Demand `restore` of every program that draws before its first commit. | It is complete and short, but refuses any loop with dropout. |
| Let survivors check that a resumed call passes through the generator's states that they saw. | It ends the job at its first recovery, and sees nothing if the failure came before a draw. |
| Learn where the loop starts, and restore the generators there. | A wrong guess would give wrong weights. |
| **Learn where the loop starts, and refuse.** | Chosen. A wrong refusal costs one line, at the second step. |

It is not complete: the first call cannot show what only a later one does. `hidden_state_is_restored_or_refused` runs 14 kinds of hook and seven preparations before five loops.

## Commits of only some ranks

A timeout could not tell this from a rank that validates for an hour. The counters of collectives that ranks already expose show it for certain, within a second.

## Results

`random_kills_leave_every_bit` was exact through 100 kills on PyTorch 1.13 and on today's. A commit of a tiny model on two ranks took 2.01, 2.06 and 2.37 ms, in turns with 1.94, 2.05 and 1.75 ms before these changes, on a busy machine.

Both cases of `survive_killed_by_exiting_rank` once ran out of their 25 s on today's PyTorch, beside five trials of the recorded check on the same four cores. They had got 17 and 18 s of processor time.
Their program needs 16 to 20 s of it before these changes, and 17 to 20 s after, so starvation is the likely cause.
