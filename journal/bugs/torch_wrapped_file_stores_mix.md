# What happened

**Open.** Two starting torch jobs had one key, and each a `FileStore` inside a store class of the program's own. Another user who could read and write both files led a rank of one job into the other.
It is what remains of [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md), whose check wraps only a `TCPStore`.

**Cause.** Rank 0's mark is a key with a random name. A `FileStore` can be read whole, so there the mark is also a file beside it. But the path is found only through `PrefixStore`s, so behind any other wrapper the key is the only mark, and the stranger copies it.
By reading, the same holds if rank 0 cannot write to the store's folder, or if the store's file is mounted by itself.

**Attempts.** None yet. Give each job its own `SENNIT_KEY`, or keep other users from the store's file.

**Test.** `tests/bugs/torch_wrapped_file_stores_mix`, an expected failure.
