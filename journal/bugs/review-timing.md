# A review of the later fixes of timing and closing, and of the judges

It was made by a reviewer who had not written the code. It found no lost data and no wrong answer.

## What was tried

| | result |
|---|---|
| Three needless failures with hubs. | [stale_round_trip_starves_data](stale_round_trip_starves_data.md), fixed. |
| A needless failure after a pause, a lull and a cut. | [own_pause_slows_hellos](own_pause_slows_hellos.md), fixed. |
| Round trips of 0.1 to 6 s, with up to 30% loss, before and after the rules for lone answers and stuck data. | From 0.5 s on, heavy loss fails more sessions than it did. That is now [a recorded cost](rare_probes_delay_error.md). |
| Links of 32 kbit/s to 10 Mbit/s, with queues of 20 ms to 4.5 s. | Nothing fails from 1 Mbit/s on. At 128 kbit/s a queue of 2.5 s now fails, where it took 4.5 s. And [slow_link_gives_up_live_peers](slow_link_gives_up_live_peers.md), which is older than those rules, and open. |
| Two outages of 4.8 s with a lull of 2 s, with and without a hub. | As before: at most one run of 300 fails, and only at 30% loss. |
| A hand-over of 8.7 to 10 s. | Closing began its time anew. [Fixed](close_overruns_its_ten_seconds.md). |
| A hand-over that leaves no time for the FINs. | The inject is delivered. By reading, an adopted message outlasts its session whatever ends that, and all else has had the time of the hand-over to finish. |

Found by reading, and since reproduced and fixed: [an exit with several libfabric endpoints](exit_with_two_endpoints_is_slow.md) could take twice as long.

## The judges

| change | verdict |
|---|---|
| chaos: a Python poll just after a computation counts as pending through it | Too lax. It also excused a receive that failed any time later. The poll must now fail within 0.5 s. That was [still too lax](#a-third-look-at-the-judges). |
| chaos: `check_close` | Stricter for the call, which has nothing beyond 10 s and must return. But [it had stopped timing the rest of closing](#a-third-look-at-the-judges), which this review missed. |
| chaos: `IPATH_NO_BACKTRACE` | It hides nothing: it only removes a library's signal handlers. |
| promises: a flushed batch is timed from its last post | Right. The flush is the only wait that the node sees, and it begins after that post. But [nothing else timed the earlier injects](#a-third-look-at-the-judges). |
| promises: a replaced life does not judge the shared window | Needed. It leaves unjudged only the writes that were in flight at the replacement. |
| promises: relayed copies are no repeated ciphertexts | Right. Only what has arrived at a host is spared there, so a repeat still counts at its origin. |
| simulator: `P4-bounded` joins pauses that overlap | Right. `no-needless-failure` did not, and so demanded too little listening after two that made a long one. Now it does. |
| chaos: `running_deadline` | Right. It adds only the listening that a long pause demands, and only for one that began within the deadline. But [some checks used it alone](#a-third-look-at-the-judges). |
| simulator: a machine whose members have all exited passes no news on | Right. It applies only to the worst case, and such a machine does relay nothing. |
| `liveness_test.cpp`, and the check of `held_answer_joins_two_outages` | Only additions. |

One checker was loosened here, in two ways. `no-needless-failure` demanded a second of listening after the owner's latest pause, even if the outage had been too long before that began (seeds 1052006702 and 52237413).
It now also judges the moment at which each pause begins. And a pause of under 0.35 s only takes its own length off the listening, since no process can notice it: a timer must be 0.27 s late, and retries come up to 0.08 s apart.

### A second reviewer's verdict on that loosening

It stands. In each of the five seeds that it clears, the peer is paused for 10.4 to 12.2 s. The owner is paused for under 10 s at the same time, and gives the peer up 1.5 s after it wakes.
The bound on errors demands that: so short a pause of its own adds at most 2 s of listening, and nothing to the deadline.

| seed | silence until the error | the owner's later pause |
|---|---|---|
| 1052006702 | 10.6 s | 8 µs, within the listening |
| 1000052044227 | 10.6 s | 0.9 ms, within the listening |
| 1000052144157 | 10.0 s | under 1 µs, after the error |
| 1000052274576 | 9.8 s | under 1 µs, after the error |
| 52237413 | 10.2 s | 4.5 s, after the error |

In the last three the complaint was about the peer's `session_reset`, which only reports that earlier verdict. Only the last seed needs the moment at which a pause begins to be judged.

Bugs were planted, and each seed that the checker had flagged before both changes was replayed with the present one. It missed none of 194.

| planted bug | seeds flagged before, and now |
|---|---|
| half the deadline | 123 |
| a process's own pauses count against its peers | 50 |
| it listens for 0.1 s after a short pause | 11 of 8,000 |
| it listens for 1.2 s after a long one | 9 of 8,000 |
| it listens for 2.5 s after a long one | 1 of 2,400 |

Listening for 0.5 s after a short pause was flagged in none of 2,400 seeds even before the changes: the plans seldom put a peer's waking into that gap.
By reading, one gap is new. If an outage was already too long before a pause began, too little listening after that pause goes unseen.

## A third look at the judges

Someone who wrote neither the library nor these changes compared them with the documents again. Each was looser than it need be. With all of them mended, the library passes unchanged.

| | what could pass | now | shown by |
|---|---|---|---|
| chaos: `check_close` | Any delay while the worker winds down or takes its last completions. b6b328c had timed those. | The call has 10 s, and the whole has 10.2 s again. | The planted bugs `winds-down-slowly` and `completes-long-after-close`. |
| chaos: `running_deadline` | The owner's pauses were taken off in full on a path that drops large packets, for a dead peer with a successor, for the news of a rank's death, and for what a dead peer had left. And any pause of 8.25 s earned 6 s of listening. | One `Deadline` counts by the clock and by running time for all of them. A long pause begins at 9.25 s, except among hubs. | `OwnPause.*` |
| chaos: `waited_since` | A Python poll that blamed a peer for a silence during a computation, though something posted later had succeeded with it. | Such a success ends the excuse. | `Freshness.OnlyTheFirstPollAfterAComputationMayReportADeathDuringIt` |
| promises: a flushed batch | An inject whose loss was not reported until 10 s after the last of its batch. | Each is also timed by itself, until the flush ends or an event tells of its peer. | An error to plant in `storm`, not yet run. |
| simulator: `no-needless-failure` | Listening for only a second after a short pause. The plans also seldom met the gap that is named above. | It demands 1.35 s on a good network. Further runs suspend the whole job, which wakes raggedly. | The planted bugs `listens_briefly_after_*`. |
