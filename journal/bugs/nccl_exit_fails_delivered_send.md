# An NCCL rank that finished and exited gave its sender `ncclRemoteError`

**Found by.** A tester, which was a model.

**How it showed.** A rank called `exit(0)` without destroying its communicator. At 5% loss, a send that it had received failed in 3 of 20 rings.

**Cause.** The plug-in did not close its endpoints at an exit, so nobody repeated a lost last acknowledgement.

**Fix.** It closes them. After `_exit` nothing can, so the send may still fail then.

**Test.** The scenario of this name.
