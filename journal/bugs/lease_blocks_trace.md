# What happened

`SENNIT_TRACE` named a file in a shared folder. Another user made that file first and took a lease on it, and opening an endpoint blocked for 45 s before the file was refused.

**Cause.** `open` waits until a lease is broken, and the owner was looked at only afterwards.

**Fix.** The file is opened with `O_NONBLOCK`, as the key file is.

**Test.** `SharedFolder.AnotherUsersLeaseOnATracesNameBlocksNothing`.

**Cost.** None.
