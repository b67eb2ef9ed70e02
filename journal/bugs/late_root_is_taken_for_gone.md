# A root that started late never heard that a rank had failed

Found by a model while it traced `JobsInARow.DoNotMix/loop_slips_after_failed_rank_with_a_late_root`, which failed in 61 of about 390 runs on three heavily overloaded cores.
In the two whose output was read, the root waited out its join for a rank that had failed. The other machine's next job ran out of time meanwhile, and so did each later one.

**Cause.** The failed rank's launcher sends one report. Its endpoint assumed that all peers have started, so it took the root's vacant port for an exit and gave the report up.

**Fix.** It assumes that only if a rank has reached the server.

**Test.** The scenario of this name.

**What is left.** The launcher stays for 6 s, so [a root that is later still](very_late_root_waits_out_join.md) is not told.

**Why the older test failed only now and then.** Alone in its network namespace it missed the report in 6 of 6 runs. By reading, a port can be shown to be vacant only while no address of the machine uses it, and other tests use the same one.
