# `MPI_Finalize` waits for a rank that has stopped

**This bug is open.** [A review](review-release.md) gave the lead, and a model reproduced it. One of two ranks is stopped just before `MPI_Finalize`. The other had not returned after 35 s, on Open MPI 4 and 5.

**Cause.** Both do the same over TCP, without Sennit. The wait is probably the fence of PMIx, and nothing of Sennit's is pending that could fail. No fix was tried.

**Test.** The scenario of this name, which is expected to fail.
