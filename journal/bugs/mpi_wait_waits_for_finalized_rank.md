# What happened

Open MPI's `MPI_Wait` or `MPI_Waitall` waited for a receive from a process that had called `MPI_Finalize` and exited without sending. It never returned. This was a part of [mpi_receive_outlasts_finalized_rank](mpi_receive_outlasts_finalized_rank.md).

**Found by** the author of the fix of [mpi_finalize_aborts_listening_rank](mpi_finalize_aborts_listening_rank.md), as its price.

**Cause.** Such a receive outlasts its peer's closing, because the program might cancel it. But without `MPI_THREAD_MULTIPLE` nobody can while the program is in a wait that needs all of its requests.

**Fix.** On Open MPI 4 the plug-in takes those two waits over (`open_mpi_repairs.cpp`). Once one has lasted for 250 ms, its receives cease to outlast a closing (`Endpoint::cease_outlasting`), and their failure ends the job.
The delay decides no outcome: it only spares short waits the search for their receives. `MPI_Irecv` shows where a request keeps its receive's context, so no layout is assumed.

**Tests.** The scenario `mpi_wait_waits_for_finalized_rank`, whose last two cases must still be able to cancel; `Adoption.AReceiveThatCeasesToOutlastEndsAloneAtTheNextClosing`.

**Cost.** One more call in the library's interface. Each `MPI_Irecv` and each wait takes one more indirect call and a few stores, and a wait reads the clock at every eighth poll. That was not measured.
