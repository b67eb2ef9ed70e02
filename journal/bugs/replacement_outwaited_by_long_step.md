# One crash ends a surviving job whose ranks compute for over two minutes

**How it showed.** The tutorial's program runs under `sennit run -n 3 --restart 1`, with default options, and one step takes 150 s. Rank 1 crashes as that step begins. Its restart finds the job at once, but the others
are computing, and have not yet called `recover`. After 120 s its `join` throws `timed_out`. That uses the restart up, so the rank has "failed for good", and 15 s later the launcher ends the healthy ranks, and the checkpoint with them.
With a step of 100 s, or without the crash, the job finishes. Each further two minutes of a step take one more restart.

**Found by** a tester of the operator's tools.

**Cause.** The deadline for a job's start also ran for a candidate whose place was vacant. The survivors wait for replacements for ever by default, but the replacement did not wait for them.

**Fix.** `JoinOptions::timeout` stands still while the rank's place is vacant and it is in touch with a member. It still runs while the predecessor lives, or the job is out of reach.

**Cost.** If the survivors live but never call `recover`, lack another replacement or have no majority, a replacement waits as long as they do. `JoinOptions::on_wait` can end that.

**Test.** The scenario `replacement_outwaited_by_long_step`.
