# `refresh` fails across a cut that the job routes round

**Open.** A job without `survive` goes round a cut between machine 2 and the root's. After a rank of machine 3 has restarted, each `refresh` on machine 2 throws "cannot ask the bootstrap server" for as long as the cut lasts.
A job with `survive` does not need that path. **Found by** a tester of what operators use.

**Cause.** A relay forwards only between endpoints that it lists. Nobody lists the bootstrap server, or the endpoint through which `refresh` asks.

**No fix was attempted.** Either every rank would have to list those too, or ranks would have to pass the question on. Both are changes of the protocol of joining.

**Test.** `tests/bugs/refresh_takes_no_detour`, an expected failure.
