# `verify` failed for root on a user's folder

**Found by** a model that reviewed the check of owners in `verify`. A backup script that ran as root could no longer check a user's checkpoint.

**Cause.** The command asked whether a job of its own user would enter the folders.

**Fix.** For root it judges as for the owner of the named folder. If others may write there, it judges as for the owner of the checkpoint's folder, or the team's. A folder of a third user still fails.

**Cost.** Root cannot learn from `verify` that its own job would refuse a user's folder.

**Test.** The scenario of this name.
