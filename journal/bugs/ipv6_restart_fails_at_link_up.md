# Over IPv6, a restart failed as its adapter came back

**Found by** a model that tested 869f71c4. The rank used up its restarts at once, and the others waited for ever.

**Cause.** The kernel lists a new address while it looks for duplicates, but lets nobody bind it.

**Fix.** The library's list of interfaces has only addresses that can be bound, so every choice and wait sees the same.

**Test.** The scenario of this name.
