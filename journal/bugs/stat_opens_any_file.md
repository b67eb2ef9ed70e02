# What happened

A process with a mount namespace of its own, which any user can often have, made `sennit stat` open a file of its choice with root's rights. With a FIFO the command hung for good; a device would have been opened likewise.
A lease on a true memfd held it up for 45 s.

**Cause.** A descriptor was taken for a memfd if its name began with `/memfd:`, and under its own root a process can give that name to anything.

**Fix.** The descriptor must be on the same file system as a memfd, or a pipe, of the command's own. It is opened with `O_NONBLOCK`.

**Tests.** `SharedFolder.StatOpensNothingElseThatAProcessPassesOffAsItsReport` and `Stat.IsNotHeldUpByALeaseOnAReport`.

**Cost.** None.
