# An Open MPI after 5.0 silently lost the repairs

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** By reading: it was neither repaired nor refused.

**Cause.** The layer knows the tables of two series only. The lock of requests was also off if `mtl_ofi_progress_event_cnt` was 1.

**Fix.** Other series are refused, and that parameter is raised to 2 for threads.

**Test.** The scenario `later_open_mpi_loses_repairs`. The parameter has none.

**Cost.** Each new series must be read before it can be used.
