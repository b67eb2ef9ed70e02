# With over 1,024 writers, accepted writes fail while their target computes

**Found by** a model that tested the fix of [libfabric_writes_fail_at_busy_target](libfabric_writes_fail_at_busy_target.md).

**How it shows.** 1,500 endpoints post 2.4 million writes with immediate data to a process that does not read its queue. Those beyond 2^21 fail with `out_of_resources`. From 500 endpoints, they wait and all succeed.

**Cause.** Each session may add a window of 1,024 entries beyond the queue's limit, and `Reporter::completions_overflow` refuses at twice that limit. So writers are held back only while they are at most 1,024.

**Fix.** The queue's length refuses nothing, and each writer waits on its own window. The refusal was there for a peer that opens ever new sessions, so it now strikes only an address whose ended sessions have added over a window to a queue that is still full.

**Rejected.** Turning a write away, for its writer to repeat, would need all later accesses repeated too, and their buffers may have been released. Not reading the peer's stream would also hold up its messages, for which the target may be waiting. Neither was built.

**Cost.** The bound is 2^20 completions and 2,048 for each address, where it was 2^21 in all. So 8,000 writers can add 8 million to a queue that nobody reads.

**Tests.** The scenario of this name, and `Insider.CannotFillAQueueThroughEverNewSessions`.
