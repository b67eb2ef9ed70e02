# A review of the last fixes of three reviewers

A reviewer who had not written them attacked 0e0aeee7, 5368f39a and 56154583 on real processes.

## Found

| bug | class | state |
|---|---|---|
| [python_cancelled_peek_keeps_gap](python_cancelled_peek_keeps_gap.md) | wrong answer | fixed |
| [survive_hangs_on_graph_in_state](survive_hangs_on_graph_in_state.md) | hang, or a job lost needlessly | fixed |
| [python_handed_back_message_hides_death](python_handed_back_message_hides_death.md) | late error, or none | fixed |

By reading, each is older than those commits. The reviewer wrote the fixes, and nobody else has attacked them.

## Tried

| commit | trial | result |
|---|---|---|
| 56154583 | Seven loops with TorchScript, with and without a kill: branches, a function, `fork`, a trace, an outer `autocast` in every other step, and two that had run before `survive`. | The same weights. The program's own fusion strategy was back afterwards. |
| 5368f39a | A cycle, a dense graph and a long chain in the state, with a kill. | The last two showed the second bug. |
| 5368f39a | A sender posted up to 14 sends and injects, began to close, and was killed. Its receiver gave up receives, peeks and claims at random, and compared each result with a model. | The first bug. After its fix, 226 runs over `shm` and `udp` agreed. |
| 0e0aeee7 | Twelve workers on four machines, with 10% loss and twelve cuts between machines. The share of guesses had been undone by then, so only the races were tried. | No needless failure, and no late error. |

With operations of up to 8 MiB, that last run had four stalls of 12 to 17.5 s between workers without a fault. Without any cut the longest was 9.9 s, and with cuts and at most 512 KiB it was 7.9 s.
The machine was overloaded. They were not traced, and were not compared with older code.

## Two older riddles

- [The late error of 12.8 s](promise-check.md#a-chaos-run-of-1000-faults-at-2affb4cd) has no record left to trace. The third bug gives such errors in a worker of that kind, but is not known to have been the cause.
- [The one run of 703](review-gaps.md) in which an unconfirmed send was delivered after an event did not repeat in those 226, where each event was recorded. It stays unexplained.
