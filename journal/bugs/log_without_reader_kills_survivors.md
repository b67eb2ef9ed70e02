# The library's own log line killed the survivors of a crash

**How it showed.** A job's standard error was a pipe whose reader had gone, as after a dropped ssh. One rank crashed. The lowest survivor logged the recovery and died of `SIGPIPE`, then the next, until the job and its checkpoint were gone.
**Found by** a tester of what operators use.

**Cause.** The log wrote with the signal unblocked.

**Fix.** The log and the trace block `SIGPIPE` and `SIGXFSZ` while they write, and take back one that they have raised.

**Test.** The scenario `log_without_reader_kills_survivors`.

**Cost.** Five system calls for each line.
