# On Open MPI 5, a second session can hang as it starts

**Found by** repeating the tests on crowded cores.

**How it shows.** `mpi_all_to_all_works_in_second_session` hung in 3 of 101 runs. One rank still waited in `MPI_Session_init`, and the others had gone on to `PMIx_Group_construct`. Without Sennit, over TCP, the same program hung once in 106 runs, and died of `SIGPIPE` in half of them.

**Cause.** A rank leaves the launcher's PMIx server when its last session ends, and connects again for the next. In a traced hang, the server completed each fence with three of the four ranks. By its source, PMIx 5.0.8 answers a finalizing rank before it marks it as finalized. If its other thread sees the connection close in between, it lowers the number of ranks for good. It also lowers that of a fence which has already begun.

**State.** It is a fault of the launcher's, and is open. A program avoids it by keeping one session open. It is too rare for an expected failure. Across hosts a second session always fails, which `mpi_second_session_fails_across_hosts` shows.

**Test.** That scenario is about the plug-in's `MPI_Alltoall`, and demands what it did. Its program now leaves the first connection open, and passed 425 of 425 runs.

**Failed attempts.** With a barrier between the sessions, 4 of 448 runs still hung. With a reference that keeps PMIx open, the second session got the first one's addresses.
