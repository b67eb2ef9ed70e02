# MPI_Get and MPI_Compare_and_swap succeeded without their data

**How it showed.** The target of a one-sided call was paused for 13 s. `MPI_Compare_and_swap` with `MPI_Win_flush` returned `MPI_SUCCESS` with its result untouched, and the job exited 0. So did a persistent receive under `MPI_Testall`.
`MPI_Get` with `MPI_Win_flush`, and `MPI_Comm_dup`, hung for ever. **Found by** a tester of the clients.

**Cause.** [The plug-in ended the job for a failed send](mpi_goes_on_after_lost_messages.md), and trusted MPI with a failed receive. Open MPI drops the status of the receives behind its one-sided, persistent and non-blocking calls.

**Fix.** Any operation of an MPI library that fails for want of its peer ends the job. The one exception is a receive whose context is on the polling thread's stack, which is `MPI_Recv` itself and returns the error.

**Test.** The scenario `mpi_get_succeeds_without_data` has six such calls, each with a control whose pause is 3 s.

**Cost.** With `MPI_ERRORS_RETURN`, `MPI_Wait` for a receive from a lost rank no longer returns an error: the rank exits with status 1, as it already did for a send.
