# What happened

While four of eleven ranks were paused in turn, each for 4.2 s, the job could neither recover from a crash nor finish. A simulated job of 1,000 ranks that wait up to 1.5 s for their cores did not recover from one
crash in 60 s. Both had worked before [suspicions came early](sick_leader_expels_healthy_machines.md).

**Cause.** A proposal waited for a moment at which nobody was suspected, or everybody who was had been found silent. A paused leader also lost its ballot at each suspicion.

**Fix.** A suspicion has two stages (`suspicions.hpp`). The early *question* starts everybody's clock, and sends news and watches round the suspect. It becomes an *accusation* when a watch fails, or when any member
has timed it out. Only that takes a member out of the tree of votes, and the finders vote on the accusations alone. Who may be written off, and when, is unchanged.

That was not enough. A rank that woke from a pause took all its contacts for overdue, the leader too. So for a moment no quorum was left unsuspected, the tree changed, and the ballot ended.
A member now listens for a second after a pause before it suspects anybody, and mere questions never change the tree, however many there are.

The simulator, which now judges the notice of every fault, found one more case. A leader that fell silent just after it had decided to go on was part of the new epoch, which ran for 2 s although it was accused.
A standing accusation now revokes.

**Tests.** `WriteOff.IsNotHeldUpThoughSomebodyIsAlwaysOverdue`, `Survival.AnEpochThatBeginsWithAnAccusedMemberEndsAtOnce`, and the scenario `pauses_in_turn_block_recovery`.
`WatchedMachine.ItsRanksAreNotAccusedAgainForOneThatIsStillHung` wrote a refutation as the counter 2, and now calls `refute`.

**Cost.** Accusations are flooded too. When a silent rack of 10 of 80 machines is lost, the busiest handles 3,139 packets, and not 2,372, in the same time.
The overloaded job (`sennit sim recovery --ranks 1000 --core-wait-ms 1500 --machines 0`) recovers in 39 s, against 30 s in 0.3.0. Its questions and refutations cost the busiest machine 9,000 packets, against 1,900.

**Rejected.** Keeping the suspects that have promised needs no second stage. But a leader that is paused again and again would still end every ballot.
