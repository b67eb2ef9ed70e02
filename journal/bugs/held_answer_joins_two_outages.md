# An answer that is held up across two outages puts the error off

**How it showed.** The check of the promises, trial `echoes` with seed 631633, broke promise 7 in two runs of four: operations failed after 10.8 to 11.9 s of their owner's running time. In the run that was kept, a machine's
outgoing packets were dropped for 8 s, and its incoming ones for the next 9 s, while the network delivered late copies. The other run's record was not kept.

**Cause.** The errors came 8.5 s after moments at which hellos could still reach that machine, so an answer to one must have got through afterwards. It is a proof of life as of when the hello left, although packets never passed both ways at once.
The test stages just that, and gets its error after 12.5 s, in version 0.3 too.

**Fix.** An answer that ends a silence of over 1.25 s puts the error off only as far as 9.75 s after that silence began. It renews the whole deadline once a question that was asked *after it arrived* has been answered too, which
no answer from the first outage can be. That question is asked at once, and retried at the fastest pace for a second.

**Test.** `Watch.AnswersThatWereAllAskedForBeforeTheFirstCameDoNotPutTheErrorBeyondTenSeconds` and the two after it; the scenario `held_answer_joins_two_outages`: 9.7 s.

**Cost.** One probe after each such silence. A lull between two outages must hold two round trips where one was enough, and a peer that is no hub must answer within about 4.8 s, where it had 8.
Fault seed 1000007000098 showed the first: in a lull of 2 s at 30% loss, where answers had lagged, only the last of five keepalives was answered, 90 ms before the next pause.

**Limit.** Where either side is a hub, [one answer still does](hub_trusts_any_answer.md).

**Attempts that failed.** Not counting an answer that lacks our data as the first of the two failed
52 of 100 sessions in `LargeJob.TwoShortCutsFailNothingAt300msRtt`.
