# What happened

An honest torch job failed to start, with "the entry in torch's store is for another store". Rank 0 said `localhost`, and the others gave the address of its second adapter. The same befell ranks that reached the store
through a forwarded port or a service's address, or had its file mounted at another path. All of these ran on 0.3.

**Cause.** The first fix of [torch_rank_led_to_other_job](torch_rank_led_to_other_job.md) compared the ranks' names for the store.

**Fix.** Names are no longer compared. The ranks looked for a mark in the store itself, and now [compare what the names lead to](torch_stranger_serves_store.md).

**Test.** The scenario `torch_refuses_own_store`.

**What is refused again** is the forwarded port, since nothing tells it from a stranger's. In the check, that one job now has a `SENNIT_JOB_NAME`. The other four are unchanged, and 18 have been added.
