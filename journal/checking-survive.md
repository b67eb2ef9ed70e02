# Checking `survive`, notice and the farm

A language model that wrote none of the library tried these with real processes, on four cores of a busy machine. All labels are its own.

## Loops under `survive`

It wrote 146 training loops as users write them, half of them with a common mistake on purpose. So the counts say what can happen, and not how often. Each ran on two ranks, calmly and with three or four plans of kills, and its final weights and result were compared.
67 were written for after the fix, and 21 of those only once it was in.

| outcome | 7a1e1d60, 79 loops | 3e3179f3 | 541613c7 |
|---|---|---|---|
| exact | 36 | 74 | 77 |
| rightly refused without a fault | 8 | 21 | 26 |
| rightly refused, but only after a kill | 0 | 9 | 7 |
| wrongly refused | 0 | 1 | 0 |
| **different with no error** | 35 | 41 | 36 |
| of those, with all state in `State` | | 9 | [6](bugs/survive_misses_plain_changes.md) |

The first column is of PyTorch 1.13. In the second, 125 loops also ran on 2.13. In the third, the 21 and five others ran on both, and the rest on one. Only a `GradScaler`, which 1.13 lacks on the CPU, made a lasting difference between them.
The other 30 loops that differ keep a variable or their position outside `State`, which the guide now rules out, and were not run again. Among them are an average of the weights, a scaler, a count for early stopping, and a list that is shuffled in place. About two thirds of them got the warning of another loss, and no exact loop did.

The first fix turned two refusals into silent differences, and one exact loop into an error. A test had been eased just there. Each new batch of loops found a new kind of silent difference, so a further one may too.

Sixteen loops with uneven commits gave no wrong answer, but four hung. Those are now errors.

## Notice during a wait

The new trial `notices` lost a checkpoint in two of its first three runs with an endless wait. Half of a launcher's ranks had left, and the rest held last copies, so no replacement could complete the job. Such leaving was a few minutes old, and was deleted.

## Folders from backups

48 jobs of Python ranks in eight series kept two named checkpoints on four folders. A folder was put back from a backup 131 times: between jobs, under a restarting machine, all at once, or copied over the newer files. No restore was older than promised, mixed or refused.

## The farm and power cuts

| commit | `bench/run farm --faults 200` | image | time that running teams lost |
|---|---|---|---|
| 7a1e1d60 | seed 90817 | exact | 0.48% |
| 4d586909 | seed 55103, with up to eight trials on the same cores | exact | **9.9%** |
| 5d03b6e0 | the same seed, beside work of low priority | exact | 0.95% |

That figure leaves out a team's own recoveries, and so also its wait for another team's silent member. `power_cuts.py` passed 200 of 200 on 7a1e1d60, and again on 5d03b6e0.

## The recorded check

From 7a1e1d60 to 4500b1c1, 81 trials had 2,044 faults and 15.3 million operations. 180 planted errors were caught, and one was missed, by the plant's own fault. Five trials had violations: the two of `notices`, and three of `blocked_hub`.

**Those three broke P4.** They are one seed, 407817092, on saturated cores, where a hub's blocked port went unreported for up to the whole 12 s of its fault. That was so on 4d586909, 84f8cb19 and 4500b1c1, while four other seeds passed. [It is still open](late-errors.md).

A load of 1,000 faults on f37e4867, with seed 699505476 and the options of [the last](checking-release.md#the-runs), had 8.1 million operations, and no lost data or wrong answer. **It broke P4 five times,** at a waiter that had been paused. The two printed episodes are not traced to the code:

- A peer's port was cut during the waiter's pause of 5.2 s. A receive failed only as the cut healed, after 11.2 s, when the waiter had been running for 7.8 s.
- A send to a rank that was not running met two pauses of 12 s, 3.6 s apart. After the first it listened for 6.5 s in all, where 5.5 s are documented.

## After the last fixes

These ran on dbdc0d29, with fresh random seeds, side by side on 20 overloaded cores. None of the runs in the table was repeated.

| run | seeds | result |
|---|---|---|
| the same load of 1,000 faults | 635138918 | It had no violation in 8.1 million operations. The longest time to an error was 9.7 s where the waiter ran throughout, and otherwise 13.2 s. |
| `storm`, `workers`, `replace`, `teams`, `own_disks`, `plain`, `bundles`, `torch`, `mpi` and `notices` | 635138919 to 635138921 | All 30 passed. |
| `bindings` | the same three | **All three failed,** with one violation each. See below. |
| the farm with 200 faults | 740425 | The image was exact, and running teams lost 1.70% of their time. |
| `power_cuts.py 100`, twice | 927179 and 927180 | All 200 passed. |

The 33 trials had 995 faults and 11.4 million operations, and caught all 141 planted errors. `./run` worked in a clean clone. `blocked_hub` was not run.

Of 24 new loops under `survive`, 13 were correct and 11 had a mistake on purpose. On PyTorch 1.13, the 13 and one more were exact, four got an error, and [six differed with no error](bugs/survive_misses_plain_changes.md).

### A close during a cancelled receive

Seeds 635138919 and 635138920 each reported `P1-delivered` for one message of about 60 bytes. Both records show the same steps:

1. The sender is paused or cut off, and the Python worker then posts a receive under `asyncio.wait_for`.
2. The worker begins to close its endpoint while that receive is pending.
3. The sender comes back during the close, and its send succeeds within 0.1 s. The receive fails.

Two Python processes show that outcome in three runs of three. One sends 1 MB over `udp` and stops itself. The other receives under `wait_for` in a loop, and calls `close`, during which the sender is woken.
Every byte is then in the buffer, so P1 holds to the letter. But the receive raises `closed`, and the program never gets the message. The cancelled receive must hand it back, and `put_back` refuses on a closing endpoint.
Without the timeout, or under `asyncio.shield`, the receive succeeds. 06e6643e loses the message too. [It has since been fixed](bugs/python_close_drops_landing_message.md).

### A large write under heavy loss

Seed 635138921 reported `progress`, since no access to one peer succeeded for 10.5 s. A new worker lost 30% of its packets each way for its first 13 s, and began with a send of 17 MB and a write of 19 MB to that peer.
Its later accesses waited behind the write, while 701 small sends passed. The write and those just behind it succeeded within 20 ms of the loss's end.
Transfers of 14 and 17 MB to another machine took 2 s under the same loss. Why this session was slower is not traced.
