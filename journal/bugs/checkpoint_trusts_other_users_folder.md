# A save followed another user's links

An independent test of c69290e7, made by a model, found it. It overwrote a private file.

**Cause.** Paths were opened unchecked.

**Fix.** Each call walks down from the named folder by descriptors, follows no link, and enters only folders of the user or root. New files are private.

**Test.** `OnDisk.AnotherUsersFolderIsRefused`. `OnDisk.ACheckpointIsPrivateAndOnlyTheNamedFolderMayBeALink`.

**Cost.** Another user's checkpoint must be copied first. A file system that gives new folders another owner is refused.
