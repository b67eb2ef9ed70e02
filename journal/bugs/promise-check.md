# The promises, checked from outside

[`tests/promises`](../../tests/promises/README.md) was run by someone who wrote none of the library, on four cores that the trials kept fully busy. A seed fixes the draws, and not the timing.

## Runs

| check | library | seed | trials | faults | operations | violations |
|---|---|---|---|---|---|---|
| as saved at 0.3 | about 90 bugs fixed | 205765 | 17 | 309 | 3,987,731 | 19,691 of promise 37; 624 of 14 |
| extended | the exits fixed too | 743646 | 24 | 436 | 4,152,754 | 386 of promise 14; 4 of 15 |
| as saved at 0.3 | both causes below fixed | 497356 | 17 | 295 | 3,519,425 | none |
| extended, with `--plant` | the same | 337727 | 10 | 117 | 1,437,295 | none; all 48 planted errors were found |
| extended | the same | 241333 | 25 | 487 | 6,225,293 | none |

- **37, in `exits`:** [exit_handlers_share_stack_with_peers](exit_handlers_share_stack_with_peers.md), whose fix came after that run.
- **14 and 15, in `holes`:** a new bug, [long_wait_fails_restarted_peer](long_wait_fails_restarted_peer.md). A part of it is open: [older_wait_fails_new_peer](older_wait_fails_new_peer.md).

A whole run is `tests/promises/run --at-once 4 --keep kept`, and takes 9 minutes on four cores. While the new trials were written, two of their rules raised false alarms and were corrected:
a replaced life found its successor's write in their common window, and a receive that was canceled at the end of a trial was expected to be truncated.

The saved check would take a late message that was handed back or adopted for a breach of promise 9, and never asks a dead address for one. Neither showed in its two runs.

## What changed in the check

Promise 9 now spares two kinds of message, until the program says `restarted`. One is an inject or buffered send whose sender called `close`. The other is a message that the Python node found whole in the buffer of a receive
that it had given up, which is judged by the time of that receive. That node goes on asking every address that a peer has had, and gives up in four ways. Three new planted errors show that an ordinary send, an inject of a killed sender,
and an adopted inject after `restarted` are not spared. No other rule is weaker.

The new trials were also run once against 0.3, to see whether they find the bugs that they are for.

| trial | adds | violations in 0.3 |
|---|---|---|
| `extras` | Threads that flush, reads between atomics, messages that are too large, claims, forks, very lossy links. | 18 and 21 |
| `zombies` | Replaced incarnations that run on. | 6, 9 and 56 |
| `held` | A dead node's last packets, over 10 s late. | 9 |
| `closers` | Senders that inject and close while nobody receives. | 21 and 55 |
| `sequels` | Jobs in a row at one root. | 19 and 36 |
| `sick` | A link that loses 60 to 95%, often the leader's. | None in 4 faults; the bug showed in about one job of five. |
| `joins` | Kills while the job or a replacement joins. | None. The windows of those bugs are too narrow for random kills. |
| `distributed` | `torch.distributed` with a death, a stop or a disagreement. | Not run. |

Promises 11, 12, 29, 31, 52 and 53 are still not judged there, and 25, 38 and 39 only in part.

## The checkers and a process's own pause

The changes that came with [own_pause_delays_error](own_pause_delays_error.md) were read against the rule: a pause of under 10 s adds at most 2 s of listening, a longer one 5 to 6 s, and two pauses of 4 s in turn fail nothing.

| | finding | now |
|---|---|---|
| `no-needless-failure` in the simulator | It excused pauses in turn from 8 s on, which the rule allows, though the documents promised 9. It also excused a failure at the instant of waking. | A second of listening, and 9 s on a good network. Elsewhere it stays 8 s, which is now a recorded cost: at a hub 43 of 200 pairs of 4.5 s fail, and with 9 s everywhere seeds 2000007004743 and 2000007004939, of 40,000, failed after 8.4 and 8.9 s. |
| `no-needless-failure` in `sennit chaos` | Its 8 s are right, since any run may have hubs and loss. But they left `Trial.TwoPeersThatPauseInTurnFailNothing`, with its 9.1 s, testing nothing. | That test itself demands that nothing fails, unless a process was also stalled for 0.2 s. |
| `P4-bounded` in the simulator | It allowed the 6 s after any pause of 8.25 s. | 9.25 s, except with hubs. A process cannot know when between two of its timers it was stopped, so no limit can be exactly 10 s. |
| `P4-bounded` in `sennit chaos` | It still took all of the owner's pauses off, and so would not have seen the bug. | It also counts by the clock. |
| The replaced test of `Watch` | It is as strict as the rule. | Two more tests begin the pause at any moment, and use a peer that advertises a long gap. |
| `peek_for` | It tried again after any failure. | Only after a peer's failure, where the ledger has a gap that the peek could have met. |
