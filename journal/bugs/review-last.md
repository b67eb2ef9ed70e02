# A review of the last fixes for restarts and for Open MPI's windows

By a reviewer who had written none of them: [refused_restart_mixes_later_jobs](refused_restart_mixes_later_jobs.md), [mpi_epoch_at_exit_crashes](mpi_epoch_at_exit_crashes.md),
[mpi_lock_all_outlasts_silent_holder](mpi_lock_all_outlasts_silent_holder.md) and [mpi_win_free_succeeds_for_silent_rank](mpi_win_free_succeeds_for_silent_rank.md). No new bug was found in the library.
The check for `MPI_Win_free` failed for its job of four ranks, on builds from before [the fix for the linear barrier](mpi_barrier_outlasts_silent_rank.md). With that fix it passed in all 4.

## Tried with programs

Twelve surviving jobs, each run once. A rank was killed in `join`, the job started, and the root's machine was killed and launched again as that rank's restart arrived.

| case | result |
|---|---|
| Five machines: at once or 12 s into the job, a root whose rank loads for 25 s, mixed commands, 10% loss, a peer timeout of 2 s, the other members paused for 6 s, cut off for 5 s, or cut off from the root alone for 25 s | All nine finished. |
| The other members paused, or cut off from both machines, for 25 s | The restart gave up, which is the fix's recorded cost. With `--restart 1` the job did not finish, as it did before this series of fixes. With `--restart 3` it did. |
| Three machines, of which only one was left | `written_off`, as before. |

On Open MPI 4, three ranks mixed 900 exclusive locks and `MPI_Win_lock_all`, with a holder that computed for 12 s and a rank that came to `MPI_Win_free` 11 s late. The sum was right, and nobody failed.
With a silent rank, `MPI_Win_free` and two kinds of `MPI_Win_fence` ended the job, and `MPI_Recv` still returned its error, with `MPI_THREAD_MULTIPLE` too.
The fix for exit handlers was only read, and its check run.

## Changed tests

| test | verdict |
|---|---|
| `restart_before_start_founds_next_job`, `refused_restart_mixes_later_jobs` | They killed a rank after 4 s, admitted or not, and the first gave a restart 3 s to come before rank 0. Both failed when that rank was held up for 4.5 s. Now they wait until its log shows the admission, and pass with that delay. What they demand is unchanged, and each still fails without its fix. |
| `mpi_win_free_succeeds_for_silent_rank` | By its source, a rank that left the barrier 2 s late would have failed the control. Its clock now starts before the barrier. It still fails without its fix. |
| `mixed_commands_join_another_job` | It gained a case, and lost none. |
| `slow_root_is_given_up`, which now runs alone on 8 cores | As strict as the first reproduction: the same script and workload, on as many cores. On 4 it was harsher than that. Without its fix it still fails on 8: in one run no send had succeeded, and 118 had failed. |
