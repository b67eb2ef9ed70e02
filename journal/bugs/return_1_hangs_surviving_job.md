# A rank that returned 1 from `main` hung a surviving job

**Found by** an independent test of c69290e7, made by a model. A receive from any peer, or a wait on a counter, never ended, and the rank never exited.

**Cause.** The destructor waited in `finish` without a limit, and so kept the process from showing its status.

**Fix.** It leaves that wait to the exit once another rank is known to wait in the library. See [the ways of leaving](../ways-of-leaving.md).

**Test.** The scenario `return_1_hangs_surviving_job`.

**Cost.** In that case the destructor is no barrier. Python's `with` still calls `finish` itself.
