# Atomics, counters and discards departed from libfabric's manual

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** By reading. `fi_atomicmsg` and its kin changed more elements than `rma_iov->count`. Lowering a counter's errors woke no waiter. A failure that had been read from the queue failed the next `fi_cntr_wait`. `FI_CLAIM | FI_DISCARD` counted as a receive, and `FI_PEEK | FI_DISCARD` did not.

**Cause.** The library's own rules showed through.

**Fix.** Too short a range is refused, any change of the errors wakes a waiter, and no discard counts. A failure that the client has not read anywhere still ends the next wait: with automatic progress it can come before the wait begins, which would then never end.

**Tests.** Four of `Manual`'s.
