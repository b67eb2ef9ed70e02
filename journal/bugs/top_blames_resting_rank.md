# One late wake-up made `sennit top` name a machine

**Found by** repeating `top_blames_unneeded_rank` and `top_is_misled_by_standing_receive` on crowded cores. Two ranks waited for each other without end, and one was called the slowest, with 6% of the blame.

**Cause.** A rank that read a call 10 ms late counted as starved, since it may have caught up on its work meanwhile. That held even if it had no work. Beside machines without any blame, one such sample was a clear lead.

**Fix.** A rank counts as starved only if it has sent or received a message since its last sample.

**Test.** The scenario of this name.

**Cost.** A starved rank that only uses remote memory is blamed only while it is outside a wait.
