# Without `survive`, a `recover` that is repeated after `std::bad_alloc` can fail for good

**Found by** an independent test, made by a model, that failed each allocation in turn. Later collectives kept failing, or two groups drew the same context.

**Cause.** The lost report was seen in a sweep. The rest is by reading.

- `recover_through_server` notes the restarts only after `catch_up` has entered their epoch, and clears them before it has copied them into its result. So a repeated call can report no lost rank.
- If the collectives lack the memory to spread a failure, they close their endpoint for good. `recover` does not notice, and succeeds each time.
- `Runtime::make_group` and `catch_up` allocate after the engine has added a group, so the repeated call finds its context taken.
- A repeated `catch_up` takes the new life for the listed one, and `revoke_through_groups` forgets the restarts that it has yet to tell.

**State.** It is open. The scenario of this name is an expected failure.
