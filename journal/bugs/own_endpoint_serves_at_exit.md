# What happened

While a job lingered at exit, the program's own endpoints served regions and receives that its static destructors had freed.

**Cause.** Only the job's endpoint was disowned.

**Fix.** Every domain disowns its buffers before anything lingers. The job's internal endpoints say that theirs outlast the exit, unless a collective is under way.
Disowning no longer aborts an endpoint that has an operation pending, which lost its injects: see `messaging/memory/disowning.hpp`. The transport is told of a send whose
bytes are unacknowledged, and ends the session only if they would have to be sent again.

**Tests.** The scenario `own_endpoint_serves_at_exit`, `tests/fabric/disowning_test.cpp`.

**Cost.** An exit with an unmatched send now lingers for it as `close` does, for up to 10 s, where it used to abort at once.

**Later.** Two remainders became [exit_loses_inject_behind_send](exit_loses_inject_behind_send.md) and [library_serves_while_plugin_lingers](library_serves_while_plugin_lingers.md).
