# What happened

An honest torch job failed to start, with "the entry in torch's store is for another store". Rank 0 said `localhost`, and the others gave the address of its second adapter. The same befell ranks that reached the store
through a forwarded port or a service's address, or had its file mounted at another path. All of these ran on 0.3.

**Cause.** The first fix of [torch_rank_led_to_other_job](torch_rank_led_to_other_job.md) compared the ranks' names for the store.

**Fix.** Names are no longer compared. The ranks look for a mark in the store itself.

**Test.** `tests/bugs/torch_refuses_own_store`.

**Cost.** Comparing names also turned away [a stranger's forwarder](torch_stranger_serves_store.md), which nothing tells from an honest one.
