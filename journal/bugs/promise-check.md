# The promises, checked from outside

`tests/promises`, which is now [part of `sennit chaos`](../one-check.md), was run by someone who wrote none of the library, on four cores that the trials kept fully busy. A seed fixes the draws, and not the timing.

## Runs

| check | library | seed | trials | faults | operations | violations |
|---|---|---|---|---|---|---|
| as saved at 0.3 | about 90 bugs fixed | 205765 | 17 | 309 | 3,987,731 | 19,691 of promise 37; 624 of 14 |
| extended | the exits fixed too | 743646 | 24 | 436 | 4,152,754 | 386 of promise 14; 4 of 15 |
| as saved at 0.3 | both causes below fixed | 497356 | 17 | 295 | 3,519,425 | none |
| extended, with `--plant` | the same | 337727 | 10 | 117 | 1,437,295 | none; all 48 planted errors were found |
| extended | the same | 241333 | 25 | 487 | 6,225,293 | none |

- **37, in `exits`:** [exit_handlers_share_stack_with_peers](exit_handlers_share_stack_with_peers.md), whose fix came after that run.
- **14 and 15, in `holes`:** a new bug, [long_wait_fails_restarted_peer](long_wait_fails_restarted_peer.md). A part of it is open: [expired_wait_fails_new_peer](expired_wait_fails_new_peer.md).

A whole run is `tests/promises/run --at-once 4 --keep kept`, and takes 11 minutes on four cores. While the new trials were written, two of their rules raised false alarms and were corrected:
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

## A second check

Someone else, who wrote neither the library nor the check, repeated it on four busy cores.

| check | library | seed | trials | faults | operations | alarms |
|---|---|---|---|---|---|---|
| as saved at 0.3 | b6b328c | 272900 | 17 | 304 | 4,425,349 | none |
| extended | b6b328c | 474460 | 25 | 507 | 4,991,950 | 2 of promise 6, false |
| extended further | 44deb5d | 64329 | 35 | 555 | 8,122,668 | 4 of promise 7, 1 of 52 and 2 of 53, all false |
| as saved at 0.3 | d461fb1 | 12520 | 17 | 337 | 4,743,504 | none |

`sennit chaos --hosts 12 --per-host 3 --faults 1000 --rate 200` ran three times. None found lost data, or a wrong or repeated delivery.

| seed | workers | library | operations | alarms |
|---|---|---|---|---|
| 611742967 | all bindings | b6b328c | 8,221,694 | [close_overruns_its_ten_seconds](close_overruns_its_ten_seconds.md) three times, [python_stale_failure_blames_live_peer](python_stale_failure_blames_live_peer.md) twice, and [expiring_attempt_resets_new_peer](expiring_attempt_resets_new_peer.md) once. |
| 611742968 | C++, with encryption | b6b328c | 12,325,607 | none |
| 195385151 | all bindings, with encryption | 0d70e3a | 8,226,122 | Two, both false. |

### False alarms, and what changed for them

| alarm | cause | now |
|---|---|---|
| 6, in `zombies` | A life was stopped between a write and its completion, and its successor wrote to their common window meanwhile. | A life that has been replaced does not judge that window. |
| 7, in `storm` | Injects were lost, and an event said so in time. The node then added more to the same batch, and its `flush` rightly waited for those. The saved check has this fault too. | A batch is timed from its last post. |
| 52 and 53, in the new trials | The eavesdroppers answered each other, and a relay forwarded a stranger's copy of a packet. | They leave each other alone, and count such copies apart. |
| `no-crash` | A library that libfabric loads turns a SIGTERM before `main` into status 1. | Its handler is switched off. |
| `no-needless-failure` | A Python worker computed for 11 s, while its peer was absent for 8.5 s and came back. Its next peek was told of that, [as it should be](python_poller_never_sees_death.md). | A poll within 0.5 s of a computation counts as pending through it, in Python only. |

### New trials

The judges found each of the 20 errors that were planted for these. [The list](../../docs/internals/checks.md) says what remains unjudged, and why.

| trial | adds | on 0.3 |
|---|---|---|
| `wide` | 11 and 12. With 30% loss, 64 MB from 999 senders took 4 to 7 s. A hub of 8,000 took 1.8 to 2.6 KB for each. | Not run. |
| `mpi` | 31, with pauses, cuts, a kill and a late receiver. | Wrong data from `MPI_Mrecv`. |
| `waits` | 29, and threads that poll. | Lost and reordered messages. |
| `launches` | 39. | Ranks outlive their launcher. |
| `tapped`, `sealed` | 52 and 53. | Not run. Without encryption, 97% of the large packets are found readable. |
| `c`, `repeats` | 29, and the bits of 38. | Not run. |
| `turns`, `adapters` | Pauses in turn, a narrow path beside a detour, and a dead first adapter. | None: those bugs need ranks that have never spoken, or only one adapter. |

### The edits of the checkers

- The Python worker and `receiver.cpp` only lost an excuse.
- The exemption of adopted injects is as narrow as the rule, but nothing tested that. `LateMessages.*` now does.
- `check_late_arrivals` timed all of a dead sender's messages from the last receive, so an inject that was asked for late excused any other. It now times each by itself.
- The edits in the table on a process's own pause, and the two exemptions from promise 9, were read against their rules and stand.
  The simulator lets a gap before an adopted message excuse more than one failed receive; that was left.

## A third check

A third person, who wrote none of the library, repeated it with six trials at a time on four cores. During the last two runs of this table, other experiments used those cores too. No run found lost data, or a wrong or repeated delivery.

| check | library | seed | trials | faults | operations | alarms |
|---|---|---|---|---|---|---|
| as saved at 0.3 | 5f71383b | 277708 | 17 | 325 | 3,087,331 | 28 of promise 24, in `echoes` |
| extended again | 5f71383b | 625508 | 43 | 621 | 9,203,308 | 162 of promise 24, in `idle` and `turns`; 14 of 11 and one of 4, in `wide` |
| `sennit chaos`, 36 workers of all bindings | 7b7ba1a2 | 113821431 | | 1,000 | 8,880,478 | 26 late errors, 10 needless failures and 2 stalls |

| alarm | what is known |
|---|---|
| `echoes` | A new bug, since fixed: [dead_senders_grant_stalls_others](dead_senders_grant_stalls_others.md). |
| `idle` | Reads took up to 6.5 s behind the backlog of a cut, at 20% loss. Data kept arriving meanwhile. |
| `turns` | Accesses took up to 6.4 s while the cores were overloaded, and several pairs slowed down together. It was not traced further. |
| `wide` | The hub of 8,000 never served 212 of its peers, whose operations failed; those count under 4 too. That fits [starved_root_is_given_up](starved_root_is_given_up.md). The same seed passed with the cores to itself. |
| `sennit chaos` | **Not traced.** Workers waited for a core 9,902 times, for up to 4.6 s. The late errors that it printed took up to 12.5 s, all on paths that drop large packets, which fits [hub_trusts_any_answer](hub_trusts_any_answer.md). With the cores to itself, 200 such faults, pauses and kills raised nothing in 2,541,313 operations. |

### New trials

| trial | adds | on 6b69691 |
|---|---|---|
| `leavers` | Ranks that throw, return or exit amid a save and the reads of their regions. | The survivors got `bad_key`, and the job ended. |
| `flaps` | Restarts while the machine's own link is down. | Healthy ranks were written off, and the job hung. |
| `sleepers` | Busy receivers that are paused while their senders restart. Promise 9 no longer excuses the receiver's own pause. | A dead life's messages and atomics took effect. |
| `suspensions`, `starved`, `brinks` | A whole job that is stopped, a node that hardly runs, and starts just as a deadline passes. | Not run. |
| `details`, `partings` | What the headers say of fences, regions, atomics, counters and requests; `refresh`; slow exits; a lack of descriptors. | Not run. |

Errors to plant were written for five of them, but have not been run. [The judges were also made stricter](review-timing.md#a-third-look-at-the-judges).

## A chaos run of 1,000 faults at 2affb4cd

    sennit chaos --seed 113821431 --hosts 12 --per-host 3 --faults 1000 --rate 200 --bindings cpp c python libfabric

11.1 million operations had no loss, repeat or wrong result. An earlier run of this seed on four overloaded cores had 26 late errors, 10 needless failures and 2 stalls; on eight of its own it had none of the last two kinds, and these alarms:

- **One late error, which has not been traced or repeated.** A Python worker's receives named a peer that was killed twice, and the worker's own packets were then cut for 12 s. One receive outlasted the failure that ended the others, and ended after 12.8 s of the worker's running time.
  [A bug that was found later](python_handed_back_message_hides_death.md) would explain it, since that worker hands messages back all the time. That it was the cause has not been shown.
- Two workers died without a word. They were the only two that were stopped at one moment, and the kernel logged no fault, so they were probably killed from outside.

## Two false alarms at seed 307927

A tester traced these to the judges. Someone else confirmed that from the records, and replaced the rules.

| alarm | what the record shows | now |
|---|---|---|
| 6 of promise 7, in `echoes` | A cut ended at 38.4 s. Large packets were then dropped towards the writer until 39.0 s, and towards its peer only from 38.8 s. So the way of the data was open for a moment, although no write got through. The writes failed 8.5 s after it closed again. | A hole prolongs an absence only in the direction of the data. Holes in the other direction are still timed, by themselves. |
| 2 of promise 44, in `leavers` | Two ranks that were asked to leave at once went seconds later, in successive epochs. Each of the 16 epochs ended within 60 ms of a rank's leaving in it. | A leaver accounts only for the epoch in which it noted its leaving. That is stricter: the signal used to excuse any failure before it left, and often the next epoch's. |

The judges pass both records, and find all 27 errors that were planted in them, three of them new. Fresh trials passed too: three of `leavers`, and one each of `replace`, `echoes` and `holes`.

## For the release

The library was that of f86d74b; only `sennit.torch` changed after it. The machine's load was 80 to 125 throughout.

- **The unchanged check,** run by somebody who did not write the code, gave no alarm on seeds 201811, 235448 and 620567: 852 faults and 14.2 million operations. Nor did ten trials of the project's copy, on seed 497798.
  The longest wait for an absent peer was 10.2 s, which the judge allows just after the owner's own pause or absence.
- **`sennit chaos --hosts 12 --per-host 3 --faults 1000 --rate 200 --bindings cpp c python libfabric --seed 860601`** found no violation in 11.1 million operations. Where the owner ran throughout, the longest time to an error was 8.9 s.
- **The fuzz targets** `saves`, `collectives` and `groups` each ran clean for ten minutes.
- **Under such load `dead_peers_starve_live_ones` fails.** That is [an open bug](dead_peers_starve_on_busy_core.md).
