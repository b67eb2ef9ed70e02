# With over 1,024 writers, accepted writes fail while their target computes

**Found by** a model that tested the fix of [libfabric_writes_fail_at_busy_target](libfabric_writes_fail_at_busy_target.md).

**How it shows.** 1,500 endpoints post 2.4 million writes with immediate data to a process that does not read its queue. Those beyond 2^21 fail with `out_of_resources`. From 500 endpoints, they wait and all succeed.

**Cause.** Each session may add a window of 1,024 entries beyond the queue's limit, and `Reporter::completions_overflow` refuses at twice that limit. So writers are held back only while they are at most 1,024.

**State.** It is open, and no fix has been tried.

**Test.** The scenario of this name is expected to fail.
