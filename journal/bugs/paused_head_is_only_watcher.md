# What happened

In a job of two machines, one fell silent, and the other's first rank was paused 7 s later. Its neighbours learned of the failure after 12.3 s.

**Cause.** Only a machine's head watches other machines, and here there was no other head.

**Fix.** With two machines, the last member of each watches the other machine too (`Overlay::neighbours`).

**Test.** The scenario `paused_head_is_only_watcher`. **Cost.** Up to three more sessions between the two machines.
