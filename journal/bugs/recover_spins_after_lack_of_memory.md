# Without `survive`, a `recover` that is repeated after `std::bad_alloc` can fail for good

**Found by** an independent test, made by a model, that failed each allocation in turn. Later collectives kept failing, or two groups drew the same context.

**Cause.** It is not traced. The repeated call may make groups that the first one has made.

**State.** It is open. No fix was tried, and it has no test yet.
