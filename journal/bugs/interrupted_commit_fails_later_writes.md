# A late machine's interrupted commit failed all writes

A tester, which was a model, suspected it from the code. A commit had reached one disk when its job died. The next job began without that disk, and could write nothing once it had grown onto it.

**Cause.** The commit passed for a durable version that the job had overlooked.

**Fix.** The takeover notes the write that is only `written` on the disks that it sees, and so was never durable. That one may be replaced.

**Test.** The scenario of this name.

**Cost.** None.
