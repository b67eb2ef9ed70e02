# An exit with two libfabric endpoints open took 17 s

**How it showed.** One endpoint had an inject for a peer that was stopped, and the other a send that a live peer never matched. The process returned 0 from `main`, and ended 17.0 s later.

**Cause.** The exit hands over the injects of all endpoints, and then began its 10 s anew. Each endpoint [deducts its own hand-over](close_overruns_its_ten_seconds.md), but not the time that it waited for another's.

**Fix.** The exit's deadline counts from before the hand-overs, unless a live receiver has made those last 10 s or more. As for one endpoint, it lies at 9.2 s.

**Test.** The scenario `exit_with_two_endpoints_is_slow`: 9.1 s, and the second endpoint's inject still arrives.

**Cost.** An endpoint that follows one which has used the time up sends each FIN once. A rank that leaves out `MPI_Finalize` and returns 0 waits for its receivers for 9.2 s, and not 10.
