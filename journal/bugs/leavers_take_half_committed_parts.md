# After a power cut amid a commit, leavers passed on neither version

**Found by** an independent test of 9eaccee6, made by a model.

**How it showed.** One disk had committed version 2, and two spares had it only as written. They left with status 0, and the disk that stayed had neither version whole.

**Cause.** A leaver offered the latest version that its own disk committed, and an heir with a later one wanted nothing.

**Fix.** A restore's survey of all disks finds the latest version. The leaver gives its files of that, and of any later one, which an absent disk may have committed. See [the rule](../leavers-evidence.md).

**Test.** The scenario of this name.
