# A stalled /var/tmp held up the whole job's recovery

An independent test of c69290e7, made by a model, found it. Every rank's `recover` waited for as long as one machine's disk stalled.

**Cause.** The monitor renamed its record itself as it entered a view.

**Fix.** Another thread does that, and the monitor waits for it only briefly. It then removes the old record's mark in memory, so a stale record still proves nothing.

**Test.** The scenario of this name.

**Cost.** Each rank has one more sleeping thread. One that dies while its record lags leaves no proof on disk. A process that starts on such a machine still waits for the disk in `join`.
