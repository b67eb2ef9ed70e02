# A busy asyncio service ignored one SIGTERM in five

The handler's `SystemExit` was printed as ignored, and the service went on.

**Cause.** Pending handlers ran in a callback that C++ called for each completion, which dropped what that raised.

**Fix.** There are no callbacks. The thread that takes a completion writes to the loop's eventfd (`Alarm`), and the loop wakes the task. The finalizer of a receive is no Python code either.

**Tests.** The scenario `python_asyncio_swallows_signal`.

**Cost.** One descriptor for each event loop.
