# What happened

**Open.** Another user takes the port of torch job A's store before A's rank 0 does, and forwards it to the store of job B, which has the same key and is just starting. A's rank 0 fails, and another rank of A joins B.

**Cause.** All that the rank knows of its job is an address for the store, and the key.

**Why it cannot be told apart.** Take an honest job B, whose rank 1 reaches the store through a forwarded port, as behind a container's or a cluster service's address. The library runs in the same two processes as in the attack, with the same
arguments and variables, and they get the same bytes. So they join in both cases or in neither. The honest job has always worked.

**Attempts.** Comparing the ranks' names for the store stopped this, and so [refused such jobs](torch_refuses_own_store.md), and others. A `SENNIT_KEY` for each job puts the difference into the variables.

**Test.** `tests/bugs/torch_stranger_serves_store`, an expected failure.
