# A review of the last fixes for truncated receives and for windows

By a reviewer who had written neither: [mpi_truncated_ssend_hangs](mpi_truncated_ssend_hangs.md) and [mpi_window_call_waits_for_third_rank](mpi_window_call_waits_for_third_rank.md). Each had caused a new bug.
The first is now limited to Open MPI 4, for [open_mpi_5_exits_at_truncation](open_mpi_5_exits_at_truncation.md). The second is undone, for [mpi_window_call_ends_job_for_bystander](mpi_window_call_ends_job_for_bystander.md).

## Tried with programs

All ran on Open MPI 4.1.4, on one machine without loss. Open MPI 5 was only read.

| case | result |
|---|---|
| 10,000 random messages of up to 2 MiB among three ranks, of which 7,900 were cut short. Five ways of sending, five of receiving and five datatypes; with `MPI_THREAD_MULTIPLE`, with buffered sends, and over UDP | Every error, source, tag and byte was right, and every sender returned. |
| A call waits for 13 s while the other ranks of its window compute, wait in `MPI_Win_free`, or wait in `MPI_Finalize` without freeing it. A rank outside the window is paused, or one inside after the wait | All five finished. |
| Random locks, gets, swaps and sums, with waits of about 100 ms, among 8 and 32 ranks | Both were right. |
| 128 and 256 ranks on four cores, of which half wait for a neighbour for 0.2 s or 13 s | All four finished. Three short rounds among 256 took 4.1 s in place of 0.9. |
| A rank that nobody needs is paused for 15 s, in 40 jobs | One wait of 13 s ended 4 of 4. A row of short waits ended 10 of 28. A single short wait ended none of 8. Before the change, 8 of 8 such jobs finished. |

**Not tried.** The calls that name no rank, and `MPI_Win_lock`, still watch their whole window. A row of short waits in one of those may likewise end a job for a rank that it does not need.

## Changed tests

| test | verdict |
|---|---|
| `mpi_win_free_succeeds_for_silent_rank` | Stricter than either version with a clock. Those let a return in the last 2 s of the pause pass, and the mark lets none. It still fails without its fix. |
| `mpi_truncated_ssend_hangs` | Stricter. It keeps a small `MPI_Ssend` into half the room, and now also demands the right error, the right count of bytes and status 0. It fails without its fix. Its sender is rank 0, so it would miss a source that was left at 0; the programs above would not. |
| `mpi_window_call_waits_for_third_rank` | As strict in its three old cases and its control, and it gained two. All five are kept, and fail again. |
| `failed_call_kills_plain_job` | As strict. It gained two controls, which pass, and its three faults still lose the job. |
