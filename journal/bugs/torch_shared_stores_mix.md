# What happened

A stranger could lead a torch rank into another job with the same key in two more ways. If the jobs shared a store under different prefixes, it could serve that store, or write to its file.
And if it could change a folder on the way to a `FileStore`, it could link one job's folder to the other's.

**Found by** the author of the fix of [torch_stranger_serves_store](torch_stranger_serves_store.md).

**Cause.** Rank 0's mark showed that the ranks had reached one store, and not that they were meant to. And it was the only thing that told prefixes apart.

**Fix.** It is part of [the comparison of places](torch_stranger_serves_store.md). A `TCPStore` that may have prefixes must be served by the ranks' own user or by root, and a file must be closed to other writers.
From the first folder that a stranger can change, the ranks' paths must be the same, and stay on its file system.

**Test.** The scenario `torch_shared_stores_mix`. Six of its eight attacks succeeded before.

**A failed attempt** asked only who owned the sockets at the store's port. A closed connection, which is listed as root's, or another store at that port then vouched for a stranger's server on another machine.
Now a rank must listen at the port itself, or find the other end of its own connection.

**Cost.** [Such jobs need a name](../../docs/pytorch.md#which-jobs-need-a-name). So does one in a group's folder on a file system whose machines disagree about inode numbers.
