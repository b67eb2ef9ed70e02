# An NCCL rank that finished and exited gave its sender `ncclRemoteError`

**Found by.** A tester, which was a model.

**How it showed.** A rank called `exit(0)` without destroying its communicator. At 5% loss, a send that it had received failed in 3 of 20 rings.

**Cause.** The plug-in did not close its endpoints at an exit, so nobody repeated a lost last acknowledgement.

**Fix.** It closes them. After `_exit` nothing can, so the send may still fail then.

**Why that stays open.** If the acknowledgement is lost, the sender gets the same packets from a rank that received and called `_exit` as from one that was killed before it received. To report success would be false in the second case. The receiver could hold each completion back until the sender confirms the acknowledgement, but it cannot know which receive is its last, so every one would cost a further round trip. That was not built. `nccl_abrupt_exit_fails_delivered_send` is the expected failure.

**Test.** The scenario of this name.
