# After an early crash, every restart by torchrun hung

Found by an independent test of c69290e7, made by a model. Rank 1 called the bootstrap server of the attempt before.

**Cause.** Each rank counted its own joins in a store that outlives the attempts, so one that had missed a join stayed behind for good.

**Fix.** Nothing is counted. Rank 0 overwrites one entry, and a rank that is joining reads it again four times a second, and starts anew if it has changed. torchrun's count of restarts would not have done, since it can differ between machines.

**Test.** The scenario of this name. It crashes either rank.
