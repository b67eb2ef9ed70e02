# Accepted writes with immediate data failed while their target computed

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** Of 1.2 million `fi_writedata` calls, 151,424 failed with `FI_ENOMEM`.

**Cause.** A target refused such writes once its queue had 1,048,576 unread completions. A full pool must push back instead.

**Fix.** The write lands, and its answer is held until the queue has room. The writer's window of 1,024 accesses then stops it. Refusing and retrying would have broken the order of writes, and heeding the size given to `fi_cq_open` would only have moved the limit.

**Cost.** Each session can add 1,024 entries beyond the limit. A peer that opens ever more sessions [is still refused](many_writers_fail_at_busy_target.md). A writer whose target never reads its queue waits where it got an error.

**Test.** `Insider.CannotFillAQueueThatNobodyReads`, which expected the error, and now expects the bound and that every write succeeds.
