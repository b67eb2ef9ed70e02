# `revoke` returned while a collective still wrote to its array

**How it showed.** A program started `async_all_reduce`, called `revoke`, and reused the array, as job.hpp allows. In 33 of 300 rounds the library's thread then overwrote it. It took no fault.
**Found by** a tester of the core.

**Cause.** `revoke` ended only the endpoints' epoch. Completions that had come in time were still queued, and took their calls a step further.

**Fix.** `revoke` also stops every call that is under way, and waits for a custom operation that another thread is running.

**Test.** The scenario `revoke_returns_amid_reduction`.

**Cost.** `revoke`, and so `recover`, takes as long as that operation does. A call whose last completion was queued now fails with `revoked`, where it might have succeeded.
So does one whose C++ operation calls `revoke` and then throws; its own exception is dropped.
