# An awaited collective waited for the event loop's executor

Found by a model that tested Python's collectives. Neither a result nor a peer's death came while the program kept that busy.

**Cause.** The wait ran in `asyncio.to_thread`.

**Fix.** Awaits have threads of their own, and one that is queued behind others looks for itself ten times a second.

**Test.** The scenario of this name.
