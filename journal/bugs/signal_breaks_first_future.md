# A signal's handler that raised as a group's thread started gave another exception, or left its futures hanging

**Found by** CI, in which `signals.py` failed once.

**How it showed.** On PyTorch 2.13, `backward` raised `RuntimeError: release unlocked lock` in place of the handler's exception. Reading the code then showed that an exception a little earlier left the thread unstarted for good, so that no later future of the group ended.

**Cause.** A group's first future called `Thread.start` on the caller's thread. That is Python code which waits on a condition, and it does not survive an exception at every line.

**Fix.** The rule is that no handler runs within `Thread.start`. Only the main thread runs handlers, so one call of C code starts a bare thread, and that one calls `start`. The store's thread starts in the same way. Starting each group's thread with the group was rejected, since most groups never need one. It costs one short-lived thread for each group that uses futures.

**Test.** The scenario `signal_breaks_first_future` raises before each function of the call in turn. It hung on both versions of PyTorch without the fix.
