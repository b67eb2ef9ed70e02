# Leaving `with sennit.join(survive=True)` hid a failed `finish`

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** `__exit__` suppressed `PeerFailed` and `WrittenOff`, so the code after the block ran as if the job had finished.

**Fix.** It closes the job and raises. C++'s `~Job` and `sennit_leave` cannot raise, and still ignore that failure.

**Test.** The scenario `python_with_swallows_failed_finish`.

**Cost.** None.
