# What happened

Two starting torch jobs had one key, and each a `FileStore` inside a store class of the program's own. Another user who could read and write both files led a rank of one job into the other.
It was what remained of [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md).

**Found by** [a reviewer of the tests](review-tests.md).

**Cause.** A store of an unknown kind was trusted not to show its keys. So was a `FileStore` that rank 0 could make no file beside.

**Fix.** [The ranks compare where their stores are](torch_stranger_serves_store.md), and trust no store that they cannot find. They look for it in the attributes of a wrapper. A `FileStore` counts only if no stranger may write
to its file, and each rank reads rank 0's mark from that very file (`_store_file.py`). The file beside the store's has gone.

**Test.** The scenario `torch_wrapped_file_stores_mix`.

**Cost.** A job needs a `SENNIT_JOB_NAME` if its store is of an unknown kind, or if other users may write to its file.
