# A rank that was started through a Python script joined the script's last job

**How it showed.** Machines ran a loop of jobs with one command line, through a wrapper that closes inherited descriptors, as `subprocess.run` does. Nothing failed. Rank 1 of the first job
exited with status 0, rank 1 of the second was taken for its restart, and its message reached the first job. The same wrapper brought back
[lone_rank_hides_lost_checkpoint](lone_rank_hides_lost_checkpoint.md) and [second_adapter_down_fails_ranks](second_adapter_down_fails_ranks.md). **Found by** a tester of the operator's tools.

**Cause.** The rank's record is an inherited descriptor. Without it the launcher did not know the job, and neither noted the orderly end nor told the server.

**Fix.** A rank that lacks the descriptor opens the launcher's through /proc, once it has seen that this is the same file. For a rank that cannot see its launcher, as in a PID namespace of its own,
the job's identity is also kept in the machine's count of launches, from which the launcher takes it.

**Test.** The scenario `wrapped_rank_joins_last_job` has a trial for each of the two ways.

**Cost.** The file of the count has 8 bytes more. A rank that has lost the descriptor and can reach neither the launcher's /proc nor its file in /tmp, as in a container that the command starts, is still
[not covered](mixed_commands_join_another_job.md). One that reaches only /tmp restarts without a record, like a rank of another launcher.
