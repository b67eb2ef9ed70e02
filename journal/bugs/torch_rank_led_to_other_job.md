# What happened

Two torch jobs of one user were starting, with the key file. A stranger copied rank 0's entry from the second job's store to the first's. A rank of the first then joined the second, and got its data.

**Cause.** The nonce that keeps the jobs apart came from the store, and so did the address. Nothing that the rank knew by itself went into the key.

**Fix.** Rank 0 adds the place of its store to the nonce, and a rank joins only if that is a name for its own store: the same path, or the same port at one of the same addresses. A stranger who alters the name alters the key.

**Test.** `tests/bugs/torch_rank_led_to_other_job`: another port, another machine, an altered name and another file. It also joins a job whose ranks name the store differently.

**Cost.** Ranks that reach one store through a forwarded port, or at different addresses of its machine, no longer join. The error says what to do. Rank 0 may still say `localhost`, if the others give the address that the job uses for that machine.

**Rejected.** A challenge through the store: the stranger can pass on every word. The command line: the ranks of a job may have different ones.

**What is left** is [torch_unnamed_stores_mix](torch_unnamed_stores_mix.md).
