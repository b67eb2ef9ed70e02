# What happened

A process sent from a vector, injected, and exited. In 12 of 32 trials, with no fault, the inject was lost.

**Cause.** A send whose bytes had gone before they left ended its session, so that no later message would take its place.

**Fix.** It keeps its place and is withdrawn. Its header travels without bytes, and a flag on an empty record says that the rest will not come, which fails the one receive that it matches.
In shared memory the receiver may be about to read the bytes by itself. From the start of an exit it must ask for a copy, and is told if they have gone.

**Tests.** The scenario `exit_loses_inject_behind_send`; `SendsThatHaveNotLeftCostNoInject` and `ASendThatIsAskedForMoreFails` in `tests/fabric/disowning_test.cpp`. The latter no longer excuses shared memory.

**Cost.** A flag in two records, and two words in shared memory, whose layout version is 9. An exit lingers for such a send until it is matched, for up to 10 s.

**Sibling.** [exit_loses_inject_behind_lost_packet](exit_loses_inject_behind_lost_packet.md).
