# A job refused its own folder where owners are mapped

A tester, which was a model, found it, with bindfs. NFS with `root_squash` maps owners likewise, but was not tried.

**Cause.** The fix of [checkpoint_trusts_other_users_folder](checkpoint_trusts_other_users_folder.md) compared a folder's owner with the process's user.

**Fix.** If they differ, the job makes an empty file beside the folder, sees which owner that gets, and removes it.

**Test.** The scenario of this name.

**Cost.** A read-only folder with mapped owners is still refused.
