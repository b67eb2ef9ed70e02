# On a busy core, beside thousands of dead peers, a cut of 4 s still gets live peers given up

**Open.** This is what [the fix for a quiet machine](dead_peers_starve_live_ones.md) leaves. With three copies of that trial for each of two versions on eight busy cores, 9 of 12 runs of each gave up to 69 of 300 live peers up, some even before the cut.
**Found by** that bug's own check, at a load of over 100. It is no regression against 962aafe.

**Cause.** It was not traced, and no fix was attempted. The trial runs its master and all live workers in one process, so both sides are short of processor time.

**Test.** `tests/bugs/dead_peers_starve_on_busy_core`, an expected failure.
