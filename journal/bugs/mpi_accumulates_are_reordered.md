# On Open MPI 4, a later `MPI_Accumulate` is overwritten by an earlier one, and a fetch gets another place's value

**How it showed.** Open MPI 4.1.4 under `sennit mpirun`, default settings, no fault, no threads. Every call succeeds and the job exits 0.

| rank 0, under `MPI_Win_lock_all` | result |
|---|---|
| Stores `i` by `MPI_Accumulate(MPI_REPLACE)`, `MPI_Win_flush_local`, stores `i + 1`, `MPI_Win_flush`, reads. A third rank uses `MPI_Fetch_and_op` on another word of the target. | The target holds `i` in 1% to 3% of the rounds, and 5% on a lossy network. |
| One `MPI_Fetch_and_op`, stores of 1 to 200, `MPI_Win_flush`. Two ranks. | The target holds 169, every time. |
| 200 `MPI_Fetch_and_op`s that add 1, then a flush. | 199 tickets are out of order. |
| 30,000 `MPI_Fetch_and_op(MPI_NO_OP)`s of different words, then a flush. | 1,222 return the word 16,384 places away. |

All are right under plain `mpirun`, with 100 calls (1,000 in the last case), and without the third rank. Open MPI 5.0.7 and MPICH 4.0.2 on Sennit were right in the first two. `ob1` is wrong too, if `osc/pt2pt` is chosen.

**Found by** a tester of the clients.

**Promise.** 6 (a completed write is visible to the next read), 21 and 31. MPI orders one origin's accumulates on one place by default.

**Cause.** `sennit mpirun` chooses `osc/pt2pt`. A fetch holds the target's accumulate lock until its answer's send completes. Meanwhile the next accumulate is to be queued, but `ompi_osc_pt2pt_acc_op_queue`
(`osc_pt2pt_data_move.c:756`, still so in 4.1.8) first waits for that same lock, calling `opal_progress`. That processes the origin's later fragments inside the earlier one, so they are applied first.
Answers are told apart by a tag that repeats after 16,384 calls, and otherwise only by their order. Sennit's confirmed send makes the lock last a round trip.

**Fix.** The plug-in sets `osc_pt2pt_receive_count` to 1, whatever the user has chosen. A window's one receive is posted again only when all the calls of its fragment have begun, so fragments cannot nest.
Other windows go on meanwhile. The lock's release needs no fragment: a long call's data is sent before the call.

A random program with a model, `model.c`, tries all the atomic calls in the four kinds of epoch. It and the sources showed more:

- The description of a datatype comes apart from its call if it is longer than a fragment, and the target went on to later calls meanwhile. It could also crash, by polling inside a callback. It now waits for the description.
- A local flush hung if a long accumulate to another rank was still in a buffer. That buffer is now sent, [as for a read](mpi_flush_local_hangs_behind_other_target.md).
- [Calls passed another rank's exclusive lock](mpi_calls_pass_window_lock.md).

**Cost.** While an accumulate waits for an earlier one, the window's other calls wait too. More fragments arrive before their receive. Streams of 7 KB puts or accumulates between two ranks took about a tenth longer, in single runs on a busy machine.

**Test.** The scenario `mpi_accumulates_are_reordered`.
