# A life of a rank that no `refresh` had named could still write after it was replaced

**How it showed.** Found as a sibling of [replaced_rank_still_writes](replaced_rank_still_writes.md). Rank 1's second life was cut off and replaced by a third before rank 0 called `refresh`. When the cut healed, the second life's write succeeded.
A rank that has itself just rejoined knew none of the replaced lives either. And a replaced process that called `refresh` was told that its own rank had restarted.

**Cause.** A rank refused only the incarnations that it had met, or that its address table had held.

**Fix.** The bootstrap server remembers whom it has replaced, and sends that list with every address table and with every answer to `refresh` that names a rank. `refresh` in a replaced process throws `written_off`.

**Tests.** `RegistryTest.EveryLifeThatWasReplacedIsNamedToNewcomersAndByRefreshUpToABound`, and the scenario `unannounced_life_still_writes`.

**Cost.** 8 bytes for each restart in those answers. The server keeps the latest 1,024 and one more for each rank, so a rank that lets more restarts than that pass between two calls of `refresh` misses the oldest lives that it never knew.
