# A restarted rank 0 joined a job that did not know it

In a job of two under torchrun-style variables, the new rank 0's `join` returned, and its first barrier hung.

**Cause.** The new server admitted the asker of a `refresh` as a founder.

**Fix.** Only arrivals are admitted. A `refresh` names its job, and a server that did not start that job refuses it. The new rank 0 waits for a new job, which begins if the others are restarted too.

**Tests.** The scenario `restarted_root_joins_nothing`, `RegistryTest.ARestartedServerRefusesARefresh...`. **Cost.** None. Without `survive`, that rank still cannot rejoin.
