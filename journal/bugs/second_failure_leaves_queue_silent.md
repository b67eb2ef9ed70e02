# What happened

A second failure ended the next epoch before `recover` had returned into it, and no completion told a rank that waited on the queue.

**Cause.** The receive that is to fail was posted on the job's endpoint, which had ended an epoch earlier. A later slice of `recover` would also have discarded the completion.

**Fix.** It is posted on the newest endpoint, and `recover` empties the queue once for each epoch, before it says that this rank is ready.

**Tests.** `Survival.TheQueueIsToldOfAnEpochThatEndedBetweenTwoSlicesOfRecover`, and the reproduction. **Cost.** None.
