# What happened

A program's own reduction called `exit` while it ran on the library's thread, and the job was a static object. The process aborted with "Resource deadlock avoided", so its status and the remaining exit handlers were lost.

**Found by** a reviewer of exits and closing.

**Cause.** The job's destructor joined the thread on which it was running.

**Fix.** During an exit that thread is detached, since it never returns.

**Test.** The scenario `exit_in_reduction_aborts`.

**Cost.** None.
