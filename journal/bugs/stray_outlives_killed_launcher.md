# What happened

`sennit run` was killed, and a rank's child, which had left the group and cleared its environment, lived on. On busy cores that happened in about one run of a hundred, and made a test fail.

**Cause.** The guard stops the ranks as soon as its pipe closes, which is before the dying launcher gives up its children. The kernel then found a newly orphaned group with stopped members, and sent it SIGHUP.
That ended the rank, and so hid its child from [the search](ranks_outlive_their_launcher.md).

**Fix.** The guard first waits until it has been orphaned.

**Test.** `Signalled.TheLauncherLeavesNothingRunningThatHasLeftItsProcessGroup`, which shows it only by chance. **Cost.** The ranks run on until the launcher's exit is complete.
