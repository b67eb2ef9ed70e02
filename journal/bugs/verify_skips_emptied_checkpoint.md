# `verify` passed over a checkpoint that had lost its version

A tester, which was a model, found it, in a `tar` of a running job's folder.

**Cause.** A checkpoint with only a claim was taken for no checkpoint.

**Fix.** It is listed, and fails.

**Test.** `OnDisk.TheCommandFailsForACheckpointThatHasOnlyItsClaimLeft`.

**Cost.** A running job's folder fails until each of its checkpoints has a durable version.
