# A review of the last fixes for restarts, adapters and destroyed checkpoints

By a reviewer who had written none of them. They are the three that [the review before](review-survivors.md) found.

## Found

| bug | | |
|---|---|---|
| [refused_restart_mixes_later_jobs](refused_restart_mixes_later_jobs.md) | Turning a restart away failed the next job, which then mixed with the third. | fixed |
| [taken_port_hides_exit](taken_port_hides_exit.md) | A cause that gives the same log as that review's one `written_off`. It is older than these fixes. | fixed |
| [failed_call_kills_plain_job](failed_call_kills_plain_job.md) | What the fix for a destroyed checkpoint leaves. | open |
| [mixed_commands_join_another_job](mixed_commands_join_another_job.md) | Its page and the known issues lacked the cases with one command line. Three were shown, and its check has one more. | open |

## Tried with programs, and found sound

- Loops of three jobs on two machines, without a fault, and with a restart that is turned away while the next job's rank loads for 0 or 5 s.
- Ranks that die before `join` or in the job and are restarted, on one machine and on two: six cases, which behave as before these fixes.
- After the fix above, a surviving job of five machines whose root was killed and launched again while such a restart was loading, in three timings. All ranks finished.
- 800 checkpoints that all of three ranks destroyed or replaced with a save begun, with and without `survive`, over UDP and shared memory. No error, and no needless recovery.

No honest launch was refused. The fix for adapters was read, and its check run; no new attack on it was made.

## Changed tests

The fixes changed none. Their three checks passed beside other tests. That for restarts allows 4 s for a rank to be admitted before it is killed, so it could fail on a machine that stalls for that long.
