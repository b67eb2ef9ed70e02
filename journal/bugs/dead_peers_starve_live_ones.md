# Beside thousands of dead peers, a cut of 4 s gets live peers given up

**How it showed.** Beside 7,000 dead peers, a cut of 4 s got 10 to 35 of 300 live ones given up.

**Cause.** Retries share one limit, and one that was refused counted as sent. So a peer could reach its deadline without having been asked since the cut healed.

**Fix.** The first retry in the last eighth of a peer's deadline always leaves. The further ones have a limit of their own for peers that are in a session, so that those who were never reached, or have been given up, cannot use it up.

**Test.** The scenario `dead_peers_starve_live_ones`.

**Cost.** One more packet for each peer that is about to be given up, and up to 4,000 retries a second in place of 2,000. While thousands of peers in sessions have just died, a live one may still get only one try.

**Attempts that failed.** The one sure retry alone passed on a quiet machine, but failed 2 runs of 6 on a busy one, where the second limit then passed 6 of 6.
