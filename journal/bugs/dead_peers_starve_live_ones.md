# Beside thousands of dead peers, a cut of 4 s gets live peers given up

**How it showed.** Beside 7,000 dead peers, a cut of 4 s got 10 to 35 of 300 live ones given up.

**Cause.** Retries share one limit, and one that was refused counted as sent. So a peer could reach its deadline without having been asked since the cut healed.

**Fix.** The first retry in the last eighth of a peer's deadline always leaves.

**Test.** `tests/bugs/dead_peers_starve_live_ones`.

**Cost.** At most one more packet for each peer that is about to be given up. Under heavy loss beside thousands of dead peers, that may be a live peer's only try.
