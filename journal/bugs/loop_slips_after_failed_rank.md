# After one visible failure, every later job of a loop is made of two jobs

Two machines ran `for shot in 1 2 3; do SHOT=$shot sennit run ... -- program; done`. Shot 1's rank 1 failed before it joined. Shot 2's rank 1 then made a job with shot 1's rank 0,
and so on to the end of the loop. Those launchers all exited with 0. **Found by** a tester of the operator's tools.

**Cause.** The server takes any launch of the same command for [a retry](relaunch_comes_too_late.md).

**The attempt that was undone.** `sennit run` kept keyed hashes of its variables and working directory. A launch that repeated a failed command sent those that it had given up.
If the root's launch had one of them, and its machine had made fewer launches, the newcomer was taken for a later job. That kept this loop apart.
But it [turned true retries away, and put them into the root's next job](retry_from_other_terminal_is_refused.md).

**Rejected before that.** Taking only a relaunch whose environment equals the failed one's: every login by ssh has another. Counting a change of environment as another command would turn such a machine away for an hour.

**Why variables cannot decide it.** A machine fails with `X=1`, which the root has too, and comes again with `X=2`. If `X` is the loop's input, it must be turned away. If `X` is a library's path or a device, it must be taken.
Only the user knows which. `SENNIT_JOB_NAME=$shot` says so, and so does an argument or a port for each job. For the other ways in which jobs mix, see [mixed_commands_join_another_job](mixed_commands_join_another_job.md).

**Fix.** [A job has a name](../job-names.md), and what this page says of counting and commands is history. The tests are `JobsInARow.DoNotMix/loop_slips_after_failed_rank*`.
