# What happened

Items about joining and `sennit run` that were only suspected.

- **A paused holder of a contact point:** [fixed](paused_contact_point_blocks_replacement.md) under `sennit run`.
- **The server's thread without memory:** [fixed](bootstrap_server_aborts_without_memory.md). The library's other threads were only read for the same, which found nothing.
- **The tail of `Minority.AFirewallThatRejects...`.** Its scenario took 12 to 34 s in 30 runs of the earlier version, and now takes 11 to 15 s in 30, side by side. The long runs were a minority that asked again and
  again, a peer timeout each time, until it had seen a bounce for every absent member. A machine sends only about one ICMP error a second, and those that answered a further flow were never read, so each round was a lottery.
  That cause is inferred from the logs and from [minority_waits_for_ever](minority_waits_for_ever.md), whose fix reads them. The test is unchanged.

For the death of *every* rank of a surviving job, see [newcomer_waits_for_dead_job](newcomer_waits_for_dead_job.md).
