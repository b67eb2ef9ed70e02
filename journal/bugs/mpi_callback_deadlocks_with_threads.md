# With Open MPI 4's `coll/adapt`, the broadcasts of several threads hang

`coll/adapt` is off by default.

**How it showed.** With `--mca coll_adapt_priority 100`, three ranks of two threads each called `MPI_Bcast`, and most jobs hung within two seconds. No fault was needed. **Found by** a reviewer.

**Causes.** There are two. `coll/adapt` posts under a mutex that its callbacks take, and posting now needs [the lock that the callbacks hold](mpi_threads_send_anothers_data.md). Stack traces show that deadlock.
But most jobs also hung before that lock existed. By reading, Open MPI's `ompi_request_set_callback` loses a callback if another thread completes the request meanwhile. On Open MPI's shared memory, 8 jobs of 8 ended.

**An attempt that failed.** `MPI_Isend` and `MPI_Irecv` did without the lock, and a second one kept synchronous sends in order. That ended the deadlock, yet 4 jobs of 6 still hung, against 5 of 6 of the same program before either lock.
The remaining race is in code that is compiled into `coll/adapt`, where the plug-in cannot wrap it. The change was dropped, since it also lets a send that is truncated complete while it is being posted.

**Fix.** Under `MPI_THREAD_MULTIPLE` the plug-in turns `coll/adapt` off, and Open MPI's other components serve.

**Test.** The scenario of this name.
