# What happened

What was suspected of messaging and of progress, and what trials showed.

| suspicion | result |
|---|---|
| A read whose session failed is counted. | Real, and fixed: [failed_read_is_counted](failed_read_is_counted.md). |
| A newcomer can wait for long in a flood. | Real, and fixed: [newcomer_starves_in_flood](newcomer_starves_in_flood.md). |
| Reads of a sparse region probe much under the lock. | Real, and fixed: [sparse_reads_hold_the_lock](sparse_reads_hold_the_lock.md). |
| The progress thread defers without a bound. | Real, and fixed: [yielding_poller_silences_domain](yielding_poller_silences_domain.md). |
| `Incast.DropsLittleAtFirstContactToo` holds only for its seed. | No longer. With network seeds 1 to 100, `sennit sim incast --first-contact` drops 1.1 to 1.5%, against the test's 3%. |
| `Incast.RandomLossIsNotTakenForCongestion` holds only for its seed. | Still so, rarely. Of seeds 1 to 400 of `sennit sim incast --loss 30 --size 256k`, three (170, 247 and 378) reach 68% of the capacity, against the test's 70% and a median of 78%. |

Goodput in that test is measured to the last of 999 senders, so one sender's run of losses decides it; [tail-loss.md](../tail-loss.md) traced one such run
to a grant that was lost 13 times in a row. The test itself is deterministic, but any change to what is sent draws its losses anew, and
has about one chance in 130 of failing it. Neither the test nor the timers were changed.

## Two reports that did not repeat

**A gather that stalled with often cancelled receives.** 2,400 endpoints sent four messages each to a root with `SENNIT_UNEXPECTED_MESSAGES=1000`, which cancelled its receives after at most 2 ms. In three runs, with 4,600 cancellations, all arrived, and the longest gap was 0.54 s.

**102 s for 1.8 MB over `tcp`.** At 25% loss, four such sends took 7 to 12 s each. Nothing was changed for either.
