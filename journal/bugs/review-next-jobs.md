# A review of three fixes for scripts of jobs

By a reviewer who had written none of them. Each had caused a new bug.

| fix | new bug | outcome |
|---|---|---|
| [wrapped_rank_joins_last_job](wrapped_rank_joins_last_job.md) | [privileged_rank_overwrites_any_file](privileged_rank_overwrites_any_file.md) | mended |
| [fixed_port_reaches_next_job](fixed_port_reaches_next_job.md) | [fixed_port_silences_healthy_rank](fixed_port_silences_healthy_rank.md) | mended |
| [loop_slips_after_failed_rank](loop_slips_after_failed_rank.md) | [retry_from_other_terminal_is_refused](retry_from_other_terminal_is_refused.md) | undone, and open again |

## Tried with programs

Each case also ran on the code before these fixes.

| case | result |
|---|---|
| A failed launch is repeated with one of five variables changed, or from another directory | 6 of 6 were turned away, and joined the root's next job. Before, none. |
| With a fixed port, a rank is stopped in `join` while two others exchange a message | The send failed in 5 of 8 jobs. Before, in none of 8. |
| A set-user-ID program is given a file of root's as its record | It overwrote the file. Before, it did not. |
| The first exchange among four ranks with a fixed port, in 54 jobs: over UDP and shared memory, with and without `survive` | At most 51 ms, and 47 before. The author had once seen 0.6 to 1.3 s. That did not come again. |
| A rank of a job with `survive` is killed and restarted: plain, behind a wrapper and in a PID namespace, with and without a fixed port | All six recovered. |
| A rank starts a helper through `subprocess.run`, which joins a job of its own | Both ways of launching it worked. |

**Not tried.** Slurm, Kubernetes and torchrun themselves, and a fixed port with loss or several adapters. A helper that is given another job by `SENNIT_JOB_RANK`, and keeps `SENNIT_JOB_RECORD`,
now shares its parent's record even if the descriptor was closed. It always did if that was inherited.

## Changed tests

| test | verdict |
|---|---|
| `mixed_commands_join_another_job` | Stricter. It gained a case, and lost none. |
| `Messages.HaveRoomForTheMostAdapters` | It had gained the new field, and is as it was again. The test of the undone rule went with that rule. |
| `wrapped_rank_joins_last_job`, `fixed_port_reaches_next_job` | They passed with seven other checks running on their four cores. A slow machine can hide their bugs, but should not fail them. |
