# A flush said "did not happen" although some of its injects were delivered

A model that tested 5f690077 gave it as a lead. A program that believed the outcome, and injected everything again, would have delivered some messages twice.

**Cause.** `flush` returned the status of the first inject that failed, and the caller cannot tell which that is.

**Fix.** The outcome is "did not happen" only if that is true of every inject since the thread's last flush. If another thread has flushed meanwhile, it may say "may have happened" without need.

**Test.** `Incarnations.AFlushDoesNotSayThatNothingHappenedIfOneOfItsInjectsWasDelivered`.
