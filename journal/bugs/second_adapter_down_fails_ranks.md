# Ranks failed with `bad_setting` while a second adapter was down

**How it showed.** With `SENNIT_INTERFACE=eth0,eth1`, one machine's `eth1` was down for 3 s. A healthy rank's first `refresh` threw an error that is no `PeerFailed`. Each restart on that machine failed at once, with or without `survive`, until none was left.
So did a rank that waited in `join` for a late root, which was a regression of [the greeting of 0.3](join_hides_version_mismatch.md). **Found by** a reviewer of that fix and of [refresh_fails_in_link_flap](refresh_fails_in_link_flap.md).

**Cause.** A new endpoint needs every adapter in the list, and all three open one. The fixes before waited only for the first adapter.

**Fix.** The library's own endpoints leave out further adapters that are down. So does a restart whose last process has left a record, which shows that the list is right, and it logs that. The greeting is skipped if its endpoint cannot be opened.
A first start still fails, so that a misspelt name is noticed.

**Rejected.** Waiting for the adapter would add 8.5 s to each recovery on a machine that has lost one for good.

**Test.** The scenario `second_adapter_down_fails_ranks`.

**Cost.** Such a restart does without the adapter even when it is back.
