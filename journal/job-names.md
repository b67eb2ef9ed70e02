# A job has a name

## The problem

A script that runs one job after another at one root could make one job of the ranks of two, and exit with 0. Thirteen bugs were of this kind, and two stayed open:
[mixed_commands_join_another_job](bugs/mixed_commands_join_another_job.md) and [loop_slips_after_failed_rank](bugs/loop_slips_after_failed_rank.md).
A retry of a failed launch and the next job's launch send the same bytes, so only the user knows which it is.

## Options

| option | result |
|---|---|
| Compare the launchers' commands. | Loops with one command line mixed, and jobs of several commands needed exceptions. |
| Count each machine's launches in /tmp too. | It [refused correct jobs](bugs/unrelated_counts_refuse_job.md), and missed ranks that failed before `join`. |
| Compare hashes of the environment. | It [turned true retries away](bugs/retry_from_other_terminal_is_refused.md). |
| An optional name, as in 0.4. | Right when given, but the default was still wrong. |
| **A required name.** | Chosen. The server compares one number. |

The name comes from the launcher wherever that has a unique one. torchrun's default id is `none`, which is no name; on one machine the folder of its attempt serves instead.
The cost is one more argument for `sennit run` on several machines. A missing name is refused at once, with the user's own line and a fresh name in it.

The job's random id and the report of a rank's orderly end remain. They guess nothing, and they keep jobs apart in the common case that a name is used again after an orderly end.

## Tests

The thirteen reproductions are one table, `JobsInARow`, in which each job has its stage as its name.
