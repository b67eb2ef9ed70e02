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

Nothing that the library sees tells the last draw of the preparations from the first of a step. The first design learnt where the loop starts, compared how much its first two rounds had drawn, and refused.
It needed three fixes, refused loops whose draws vary, and [missed all that follows a commit](bugs/survive_misses_hidden_state.md). These were the options for its successor. Only the last two were built.

| option | verdict |
|---|---|
| Demand `restore`, or a loop that the library drives, of every program that draws. | It is complete and short, but refuses any loop with dropout that works today. |
| Seed the generators anew at each step. | It changes every program's numbers, and still leaves out a scheduler's step. |
| Take back the seed of every loader. | It changes the numbers of correct programs. |
| Give a resumed loader the generators of its epoch's start, so that `shuffle=True` is exact. | After a commit at an epoch's last batch, one program enters that epoch again and another the next. Both look alike when the loader starts. |
| Intercept each draw. | torch's compiler and TorchScript know `torch.randn` by its identity, a mode turns off the transformer's fast path, and `from random import random` escapes. |
| Compare amounts for all that follows a commit. | It refuses a correct loop that begins with `random.sample` and ends with a call of a logger. So amounts decide only on calls of unknown code. |
| **Give each commit a route, take back what cannot matter, and blame only what is certain or named.** | Chosen. |
| **Let survivors compare their second try at a step with their first.** | Chosen as the net below that. It cannot repair, since the lost rank's first try has gone with it. |

The result is longer than what it replaces, and still reads the source. Without tracing, nothing shows where a `for` loop comes round, so [it can err either way](../docs/internals/training.md#what-is-not-seen) there.
To commit or refuse the variables outside `State` that `train` reaches was rejected: meters, logs and the dice of a test of faults change in the same way.

`every_place.py` puts 15 statements at each of 32 places in 12 loops, and fails at every step. Its oracle is a plain return to the last commit: a program that is exact under that must keep its numbers, and must not be refused. It showed these wrong guesses:

- To take back a loader's seed at every start of an epoch changed the numbers of correct programs. It is now taken back only while the loop's counters are as they were committed.
- A change that both tries have made was thought harmless. A decay at the start of an epoch is made once by one, and twice by the other.
- The second try was thought to see most failures. It saw none that a barrier or the broadcast of buffers reported, so the test now runs without it.
- A commit before the line that counts the epoch leaves nothing out. It repeats the whole round.

## Commits of only some ranks

A timeout could not tell this from a rank that validates for an hour. The counters of collectives that ranks already expose show it for certain, within a second.

## Results

`random_kills_leave_every_bit` was exact through 100 kills on PyTorch 1.13 and on today's. A commit of a tiny model on two ranks took 2.01, 2.06 and 2.37 ms, in turns with 1.94, 2.05 and 1.75 ms before these changes, on a busy machine.

The routes and the second try cost a fixed time for each commit, and some for each parameter. On one rank of a busy machine, a step and commit of one tiny layer took 3.7, 4.9 and 5.2 ms of processor time, in turns with 2.5, 2.4 and 3.3 ms without them.
With 30 such layers, it took 35, 38 and 38 ms against 29, 30 and 33 ms.

Both cases of `survive_killed_by_exiting_rank` once ran out of their 25 s on today's PyTorch, beside five trials of the recorded check on the same four cores. They had got 17 and 18 s of processor time.
Their program needs 16 to 20 s of it before these changes, and 17 to 20 s after, so starvation is the likely cause.
