# Without `survive`, a `recover` that is repeated after `std::bad_alloc` can fail for good

**Found by** an independent test, made by a model, that failed each allocation in turn. Later collectives kept failing, or two groups drew the same context.

**Cause.** These were found by reading, as was the cause of [a lost report](repeated_recover_reports_nobody.md), which is fixed.

- If the collectives lack the memory to spread a failure, they close their endpoint for good. `recover` does not notice, and succeeds each time.
- `Runtime::make_group` and `catch_up` allocate after the engine has added a group, so the repeated call finds its context taken.
- A `revoke_through_groups` that throws forgets the restarts that it has yet to tell.

**State.** It is open. The scenario of this name is an expected failure.
Its trial missed the bug in one run of ten on busy cores, presumably because the order of the allocations varies. So it now demands that six trials in a row pass.
