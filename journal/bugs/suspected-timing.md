# What was suspected of deadlines and clocks

| suspicion | result |
|---|---|
| An operation that is posted 3.5 s after a long pause can fail with `session_reset`. | Real, and fixed: [stale_probes_keep_session_awake](stale_probes_keep_session_awake.md). |
| With a very long peer timeout no keepalive is sent. | Real, and fixed: [long_timeout_sends_no_keepalive](long_timeout_sends_no_keepalive.md). |
| A suspended machine takes old packets for young. | Real by reading, and fixed: [suspended_machine_takes_old_packets](suspended_machine_takes_old_packets.md). |
| `Incast.RandomLossIsNotTakenForCongestion` fails for 3 of 400 seeds by a fault of the library. | No. In those three (170, 247 and 378) the median sender finishes after 378 to 387 ms, and with seed 1, which passes, after 386. So loss was not taken for congestion. Only the last sender is 55 ms later. At 30% loss half of all tries fail, so now and then one of 999 senders loses [a dozen in a row](../tail-loss.md). Nothing fails, and the test is unchanged. |

## The simulator's `P4-bounded`, checked by someone who had not changed it

| change | verdict |
|---|---|
| The owner's pause no longer restarts the count, but allows 2 or 6 s of listening. | Stricter. It took two pauses that overlap for two short ones, and so blamed the library wrongly (seeds 1007035346, 1008013088 and 1008038831). They now count as the one pause that the process lives through. |
| A pause counts as long from 9.25 s on, or 8.25 s with hubs. | Laxer than "10 s", and needed: a process cannot see when between two of its timers it was stopped. It is still stricter than before. |
| Runs with replayed packets count from the death plus the peer timeout. | Stricter. Those runs were not checked at all. |
| A message may outlive its sender if it was adopted, or lies in a gap before one that was. | It covers only injects that were pending when their sender began an orderly close, as [the promises](../../docs/promises.md) now say. The second case does not look at which incarnation sent them, but applies only where a receive met no message. |
