# What happened

A rank that left `train` by `sys.exit` or Ctrl-C, while an all-reduce was under way, aborted its group at exit. The others got `Canceled`, which is no `PeerFailed`, and exited with the training state.

**Cause.** The groups were closed before the job, and closing gave the pending call up by aborting.

**Fix.** `survive` revokes on every way out, and closing a surviving job revokes before it closes the groups. A collective that cannot start, and Python's exit handler for calls under way,
revoke too. A rank that has revoked for an error of its own raises that error, and does not take its own revocation for a lost rank. A group's timeout still aborts, since there the late rank is alive and no recovery would end.

**Test.** The scenario `survive_killed_by_exiting_rank`. **Cost.** None.
