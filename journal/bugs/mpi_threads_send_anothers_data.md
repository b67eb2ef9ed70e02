# With threads, `MPI_Isend` sent another thread's data, or crashed

**How it showed.** Under `MPI_THREAD_MULTIPLE`, threads used only `MPI_Irecv`, `MPI_Isend` and `MPI_Test`, each with its own tag. Mostly the rank died inside `MPI_Isend`, and once a thread received another's data under its own tag.
No fault was needed. **Found by** a tester of the clients.

**Cause.** Open MPI 4's `pml/cm` has no lock or atomic between a request's owner and the thread that completes it. Each sets a flag of its own, and puts the request on the free list if it finds the other's set.
If both did, two later sends shared one request. By reading, freeing a pending receive has a race of the same kind.

**Fix.** With threads, the plug-in adds the lock (`open_mpi_lock.hpp`). A reader of the queue holds it from a read that returns entries until its next read, which is while Open MPI runs their callbacks.
Every call that makes, starts or frees a request of `pml/cm` holds it too. That also fixes [`MPI_Bsend`](mpi_bsend_crashes_with_threads.md) and [`MPI_Ssend`](mpi_ssend_takes_anothers_answer.md),
and replaces the repair of [`MPI_Start`](mpi_persistent_send_grows_with_threads.md).

No holder waits for a peer. A send is refused only after a lost message, until that failure has been read. So a holder whose send is refused looks for the failure itself.

**Test.** The scenario `mpi_threads_send_anothers_data`. The window is a few instructions wide and has no call in it, so the check can only make the race likely.

**Cost.** With threads, a lock for each such call and each batch of completions. Two ranks of one thread each made this many thousand exchanges of 16 bytes a second, before and after (median and range of three short runs on a shared machine):
`MPI_Send` 931 (815 to 1,125) and 679 (665 to 1,065); `MPI_Ssend` 585 (498 to 718) and 461 (366 to 471); `MPI_Isend` 727 (573 to 855) and 591 (545 to 768).
With several threads, runs differed tenfold and showed no clear change. A first version that slept on the lock seemed slower there.
A limit on requests (`pml_cm_free_list_max`, which is off by default) would make a holder wait for others, so it must not be set with threads. Open MPI 5 [got the lock later](open_mpi_5_persistent_send_loses_data.md).
