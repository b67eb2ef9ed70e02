# What happened

Ranks are started by hand for job A, and then for job B with the same root. A's rank 0 fails before it calls `join`, and B's rank 0 then starts a job with A's rank 1.

**Cause.** A job may consist of different commands, and nothing of Sennit has run in the process that failed.

**Attempts.** All that can be known is used: see [late_rank_joins_next_job](late_rank_joins_next_job.md), [mixed_job_takes_any_restart](mixed_job_takes_any_restart.md),
[next_job_stands_in_for_missing_rank](next_job_stands_in_for_missing_rank.md) and [failed_root_tells_no_latecomer](failed_root_tells_no_latecomer.md).
For jobs with one command line, see [loop_slips_after_failed_rank](loop_slips_after_failed_rank.md).

**Why the rest cannot be told apart.** Take two histories.

1. The script above. A's rank 0 exits before it has loaded the library.
2. A correct job, whose rank 0 is started as `stage.py B` and whose rank 1 as `stage.py A`, on machines where nothing has been started before.

In both, the library runs in exactly two processes. They have the same arguments and variables, find the same files, and may start at the same times. So they send the same packets, and do the same: they start a job in both histories, or in neither.
The second is how ranks are given their roles or their numbers, and has always worked. To refuse the first is to refuse every such job that has no name.

The same holds wherever a failed launch leaves no count that the next one can see, as when each has a container of its own, or where an earlier failure on the other machine alone has evened the counts.
`SENNIT_JOB_NAME` puts the difference into the variables, and so does a port for each job.

**Jobs with one command line,** whose inputs differ by a variable or a file, are kept apart only if the root has started the first and the late process can show that it belonged to it. They mix in these cases:

| the process that enters the wrong job | why |
|---|---|
| A rank or a restart that comes after the root has given A up, as after `join`'s timeout. Many slow restarts that are turned away can make a machine that late. | It is the history of a root that is simply launched again, which must work. |
| The restart of a rank that died in `join` before the root's answer reached its machine. | Nothing there knows that it was admitted. |
| The restart of a rank that died in `join`, where /tmp cannot be written, or the root's next launch has another. | [The number of its launch](restart_before_start_founds_next_job.md) is kept there. |
| A restart by hand, with `SENNIT_JOB_RESTARTS`. | It has neither a record nor a number. |
| The next launch after a rank has failed before `join`. | It is the history of `sennit run P \|\| sennit run P`, which must work. |
| The next launch after a rank has failed in a job that is still running. | It is the history of a restart by another launcher, which may well change a variable, such as the one that caused the failure. |
| The next launch after an orderly end, if the rank could reach [neither its record nor /tmp](wrapped_rank_joins_last_job.md). | Its launcher cannot know which job it was in, if any. |

The first, the third with a read-only /tmp, the fourth and the fifth were shown with programs.

**A rank that has loaded the library** before it fails could be counted as it exits. That was tried, by a `join` that gives up at once. It keeps A and B apart. But a user who mistypes one rank's arguments,
and starts it again, has made the same history, and that job of mixed commands then failed. Every failing helper that inherits the rank's variables and loads the library would be counted too, on each launch.
And an uncaught exception or a signal runs no exit handler. So it was not built in.

**Fix.** [A job has a name](../job-names.md), and what this page says of counting and commands is history. The tests are `JobsInARow.DoNotMix/mixed_commands_join_another_job*`.
