# What happened

Two torch jobs of one user were starting, with the key file. A stranger copied rank 0's entry from the second job's store to the first's. A rank of the first then joined the second, and got its data.

**Cause.** The nonce that keeps the jobs apart came from the store, and so did the address. Nothing that the rank knew by itself went into the key.

**Fix.** Rank 0 leaves a mark in its store, under a random name that it tells the others only through the job. A store does not list its keys, so a stranger cannot copy that, and a rank that does not find it leaves (`_same_store.py`).
A `FileStore` can be read whole, and so [needs more](torch_wrapped_file_stores_mix.md).

**Test.** The scenario `torch_rank_led_to_other_job`: another port, another machine, and another file, from which a second user copies all that it finds.

**Cost.** A broadcast, a barrier and a request to the store, for each default group. The job that a rank was led to fails too.

**A failed attempt** compared the ranks' names for the store, and [refused honest jobs](torch_refuses_own_store.md).

**Rejected.** A challenge under a known key of the store: the stranger can pass on every word. The command line: the ranks of a job may have different ones.

**The mark alone was not enough:** see [torch_stranger_serves_store](torch_stranger_serves_store.md).
