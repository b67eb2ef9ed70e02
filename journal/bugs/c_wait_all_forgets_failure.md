# What happened

A C program repeated `sennit_request_wait_all` after each timeout. It ended with `SENNIT_OK`, although one of its sends had failed.

**Cause.** A call that timed out freed the requests that had ended. The next call took each null request for a success, and overwrote
its completion.

**Fix.** As with `MPI_Testall`, nothing is freed unless all have ended. Until then the call returns `SENNIT_TIMED_OUT`, even if a request
earlier in the list has failed, so that no caller takes buffers for free that are still in use. The completions show each request's state.

**Tests.** `CEndpoints.AWaitForAllThatTimesOutKeepsEveryResult`, and the scenario `c_wait_all_forgets_failure`.

**Cost.** None.
