# What happened

Anybody who reached torch's store was handed the job's key, could join in a rank's place, and could run code through `all_gather_object`.

**Cause.** Rank 0 drew a key, and published it there.

**Fix.** No key goes into the store or comes from it. The ranks use `SENNIT_KEY` or the key file, mixed with a public nonce from rank 0 (`ManualLaunch::nonce`).

**Cost.** Machines without a shared home need the key set up. A rank with another key gets an error that says so.

**Test.** The scenario `torch_store_gives_key_away`. `Torch.StartsFromTorchsVariablesWithoutASharedKey` demanded the hole, and is replaced by `StartsFromTorchsVariablesOnlyWithASharedKey`.
