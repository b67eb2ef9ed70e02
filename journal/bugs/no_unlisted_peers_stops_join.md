# With `SENNIT_UNLISTED_PEERS=0`, `join` waited out its timeout

**Found by** [a review](review-release.md), and again by comparing the doctor's verdicts with those of jobs.

**Cause.** The setting also bound the bootstrap server, whose callers are all unlisted.

**Fix.** The library's own endpoints never have less than the default.

**Test.** The scenario `no_unlisted_peers_stops_join`.

**Cost.** A lower setting no longer bounds what holders of the key can make those endpoints keep.
