# A busy asyncio service could still ignore a SIGTERM

**How it showed.** The handler's `SystemExit` was printed as ignored in `WeakSet`'s callback, and the service went on. **Found by** the check of [python_asyncio_swallows_signal](python_asyncio_swallows_signal.md), which failed once.

**Cause.** A task's new receives were kept in a `WeakSet`. Its callback is Python code that runs when one is freed. A pending handler could run there, where an exception is dropped.

**Fix.** They are kept by their addresses, as weak references without callbacks. It costs nothing.

**An attempt that failed.** A list was pruned whenever its length was a power of two. A reviewer found that a task with 8,190 receives posted then walked it for each further one.

**Test.** The scenario `python_weak_set_swallows_signal`.
