# What happened

A program kept a handled signal blocked, as is usual with `ppoll` or `sigsuspend`. Its ordinary `exit` counted as a crash, and lost its last injects.

**Cause.** A blocked signal with a handler was taken for proof that this handler had called `exit`.

**Fix.** That is now only a reason to look. If the thread's frames can be followed to its start, and none was interrupted by a signal, the exit is an ordinary one.

**Test.** The scenario `blocked_signal_makes_exit_a_crash`. **Cost.** None.
