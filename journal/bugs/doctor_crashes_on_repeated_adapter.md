# `sennit doctor HOST` crashed if `SENNIT_INTERFACE` named an adapter twice

**Found by** an independent test of the fixes to a86206d6, made by a model. With `eth0,10.201.0.0/16,eth1` and the other's second address, both sides got SIGSEGV.

**Cause.** The command numbered the adapters as they were typed, but the prober dropped repeats, and all after the eighth.

**Fix.** Both take the list from `listed_adapters`.

**Test.** The scenario of this name.
