# A life of a rank that no `refresh` had named could still write after it was replaced

**How it showed.** Found as a sibling of [replaced_rank_still_writes](replaced_rank_still_writes.md). Rank 1's second life was cut off and replaced by a third before rank 0 called `refresh`. When the cut healed, the second life's write succeeded.
A rank that has itself just rejoined knew none of the replaced lives either. And a replaced process that called `refresh` was told that its own rank had restarted.

**Cause.** A rank refused only the incarnations that it had met, or that its address table had held.

**Fix.** The bootstrap server remembers whom it has replaced, and sends that list with every address table and with every answer to `refresh` that names a rank. `refresh` in a replaced process throws `written_off`.

**Tests.** `RegistryTest.EveryLifeThatWasReplacedIsNamedToNewcomersAndByRefreshUpToABound`, and the scenario `unannounced_life_still_writes`.

**After over 1,024 restarts (K128)** the oldest lives were missed, since the server kept only as many as fit an answer. It now keeps all, and `refresh` asks for as many pages as it lacks. The scenario's case `1030` fails without that.
The address table of a restarted rank has only the latest page, so its `join` fetches the others. `restart_admits_ancient_life` fails without that.

**Cost.** 48 bytes at the server for each restart, and a round trip for each 1,024 that a rank has missed.
