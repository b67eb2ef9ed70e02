# Without `survive`, a `recover` that was repeated after `std::bad_alloc` could report no lost rank

**Found by** a model that traced [an independent test's sweep over the allocations](recover_spins_after_lack_of_memory.md). In two of 200 rounds, one rank was told of nobody.

**Cause.** The restarts were noted for the report only after their epoch had been entered, and were cleared before they had been copied into it. Both steps allocate.

**Fix.** They are noted before the epoch is entered, and cleared when nothing can throw any more. A repeated `catch_up` also no longer takes the new life for the one that it replaces.

**Test.** The scenario of this name fails each allocation after the change of endpoints, since earlier ones still meet the open bug. A first version failed all allocations of four bytes. It showed the lost report in six of six runs, but with the fix met the open bug in two of 24.
