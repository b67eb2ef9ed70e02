# What happened

**Open.** 100 processes wait in sends to one whose machine carries 1,000 packets a second, which is paused or cut off for 4.9 s. In four simulated runs 261 of the 400 fail. At 1,400 packets a second none does.

**Cause.** Not traced packet by packet. At b6b328c 52 failed, and [a reviewer](review-overload.md) found that most of the rise comes from the rule that [a lone answer must be confirmed](held_answer_joins_two_outages.md).
A process with 100 peers is no hub, so that rule applies to it. It was kept, since the 10 s come first.

**Attempts.** None yet.

**Test.** `tests/bugs/outage_fails_very_slow_root`, an expected failure.
