# What happened

An `irecv` from any rank that was only polled never learned that its sender had died.

**Cause.** It watched the senders only inside a wait.

**Fix.** It watches once it is half a second old, whoever looks. The watches belong to the group, so many receives share them.

**Test.** `Torch.EveryWayToWaitOrPollEndsWithTheTrueReason` tries five calls in seven ways each, after a death and after a revocation. **Cost.** The watches stay posted until the group ends, and cost keepalives.
