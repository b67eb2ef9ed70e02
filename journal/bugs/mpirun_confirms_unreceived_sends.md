# What happened

Under `sennit mpirun`, an `MPI_Send` of 32 KiB succeeded before its receive was posted.

**Cause.** The launcher turned buffered sends on by default, for speed.

**Fix.** It buffers only with `--buffered-sends` or `FI_SENNIT_COMPLETION=inject`. Open MPI still injects its blocking sends of up to 16 KiB, as the documents say.

**Tests.** The scenario `mpirun_confirms_unreceived_sends`; `Programs.SennitMpirunBuffersStandardSendsOnlyIfToldToAndNeverSynchronousOnes`, which replaces the test of the old default.

**Cost.** Latency-bound programs lose the gain of buffering: [the solver's figures](../../docs/performance.md#mpi-programs) have both modes. Unsafe programs may need the flag.
