# A collective waited for ever if a member had aborted and freed over 64 groups

**How it showed.** One rank aborted and freed 80 groups during a cut of 2.5 s, while the others began an all-to-all in each. 48 calls were still pending after 30 s, with every process alive.
**Found by** a tester of the core.

**Cause.** A rank refuses the messages of a failed group only while it remembers the group, and it remembers 64 that it has freed. A send that came later was never matched, and its call could not end.
A notice renews the refusal, but the sender told only its neighbours in the tree.

**Fix.** Once a second, a failed call that still has sends pending reminds their receivers of the failure.

**Test.** The scenario `forgotten_group_hangs_sender`.

**Cost.** One notice a second to each member that holds a send of a failed call, from a second after the failure.
