# After one visible failure, every later job of a loop was made of two jobs

**How it showed.** Two machines ran `for shot in 1 2 3; do SHOT=$shot sennit run ... -- program; done`. Shot 1's rank 1 failed before it joined. Shot 2's rank 1 then made a job with shot 1's rank 0,
and so on to the end of the loop. Those launchers all exited with 0. **Found by** a tester of the operator's tools.

**Cause.** The server took any launch of the same command for [a retry](relaunch_comes_too_late.md).

**Fix.** `sennit run` keeps keyed hashes of its variables and working directory beside its count of launches. A launch that repeats a failed command sends those that the failed launch had and it has not.
If the root's launch has one of them, and its machine has made fewer launches since the last job, the newcomer has gone on to another job, and waits. The root takes that as the end of the rank, and so goes on too.
Older values of a variable are kept for as long as it changes at every launch, since a machine may be several jobs ahead. A job with a `SENNIT_JOB_NAME` is not checked.

**Rejected.** Taking only a relaunch whose environment equals the failed one's. Every login by ssh has another, so a true retry would be turned away, and would then begin the root's *next* job.
It also needs the report of the failure, which is lost if the root is late. Counting a change of environment as another command would turn such a machine away for an hour.

**Tests.** `tests/bugs/loop_slips_after_failed_rank`, `RegistryTest.TakesNoLaterLaunchThatHasGivenUp*`.

**Cost.** A request has up to 257 bytes more, but only after a failed launch. The file in /tmp has 8 bytes more for each variable. If a variable that all machines had is corrected on only one,
that launch is turned away, and the job must be launched once more.

**What is left** is [open](mixed_commands_join_another_job.md): jobs that differ only in a file, a rank that fails after its job has started, and a root that is ahead of the other machine.
