# What happened

With the flags of `sennit mpirun`, `MPI_Put` landed in another rank's window when the hosts did not divide the ranks, and dynamic windows hung.

**Cause.** Faults of `osc/rdma` in Open MPI 4.1.4, which the launcher selected.

**Fix.** It asks `mpirun` for its version, and selects `osc/pt2pt` before 5. Open MPI 5 has only `osc/rdma`, and [was run later](open_mpi_5_has_no_windows.md).

**Tests.** The scenario `mpirun_puts_reach_wrong_rank`; `SennitMpirun.TakesOscRdmaOnlyFromOpenMpi5`. `one_sided.py` now asks for `MPI_THREAD_SERIALIZED`, and `DoesNotTakeAProgramsArgumentForAParameter` accepts either component.

**Cost.** On Open MPI 4, one-sided calls need the target to call MPI, and are refused with a message under `MPI_THREAD_MULTIPLE`, which is mpi4py's default. Lowering that level behind a program's back would be unsafe.
`osc/pt2pt` has [faults of its own](mpi_sends_from_wrong_offset.md), which the plug-in works round. No other component of 4.1.4 crosses hosts over the plug-in.
