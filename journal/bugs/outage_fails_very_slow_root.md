# An outage of under 5 s fails the senders that wait for a very slow machine

**How it showed.** 100 processes wait in sends to one whose machine carries 1,000 packets a second, which is paused or cut off for 4.9 s. In four simulated runs 261 of the 400 failed, and at b6b328c 52.

**Found by** [a reviewer](review-overload.md).

**Cause.** By the end of the outage every search is at risk, and guesses at its fastest pace. Those trials fill the slow link, so a round trip takes seconds, and the two that
[a lone answer](held_answer_joins_two_outages.md) needs do not fit. The rule for lone answers is as it was: with the trials slowed down, it fails nobody here.

**Fix.** The pace of guesses that mends [slow links](slow_link_gives_up_live_peers.md). These are the waiters that failed in three cuts and three pauses, all simulated.

| waiters, time for a packet | 37febe0 | before | now |
|---|---|---|---|
| 50, 1,400 µs | 45 | 267 | 0 |
| 100, 1,000 µs | 28 | 392 | 0 |
| 200, 700 µs | 5 | 542 | 0 |
| 400, 700 µs | 1,554 | 1,397 | 0 |
| 100, 1,400 µs | 226 | 585 | 280 |
| 200, 1,000 µs | 826 | 1,158 | 1,152 |

The last two rows [are open](slowest_links_give_up_live_peers.md).

**Tests.** `SmallHub.OnAVerySlowMachineOutlastsAnOutageOfUnderFiveSeconds`; the scenario `outage_fails_very_slow_root`.

**Cost.** None beyond that of the other fix.
