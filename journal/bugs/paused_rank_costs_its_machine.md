# What happened

The first rank of a machine hung and another crashed. The two healthy ones were written off with them.

**Cause.** Each further failure of the hung rank accused the whole machine again. The news then went only to the hung rank, and the others had 0.53 s.

**Fix and cost.** A member accuses a machine once for each suspicion. Whoever had a suspect as a neighbour stays linked to it until it refutes or fails, and it has the whole timeout:
see [sick_leader_expels_healthy_machines](sick_leader_expels_healthy_machines.md).

**Tests.** `WatchedMachine.ItsRanksAreNotAccusedAgainForOneThatIsStillHung`, and the reproduction.
