# What happened

`SENNIT_TRACE` named a file in a shared folder. Another user made that file first and took a lease on it, and opening an endpoint blocked for 45 s before the file was refused.

**Cause.** `open` waits until a lease is broken, and the owner was looked at only afterwards.

The file in `/tmp` that counts launches had the same flaw, with no setting at all, where `fs.protected_regular` is off.

**Fix.** Both are opened with `O_NONBLOCK`, as the key file is.

**Tests.** `SharedFolder.AnotherUsersLeaseOnATracesNameBlocksNothing` and `AnotherUsersFileAndLeaseNeitherBlockNorStopTheCountOfLaunches`.

**Cost.** None.
