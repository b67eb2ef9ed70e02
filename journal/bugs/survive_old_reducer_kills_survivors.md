# What happened

A loss tensor that the loop had kept made the first `backward` after a recovery fail on every survivor.

**Cause.** The loss's graph kept the old reducer alive, and so its hooks on the parameters' gradient accumulators. `survive` relied on the collector to remove them.

**Fix.** Each parameter of the state gets a new accumulator, whatever holds the old one.

**Test.** The scenario `survive_old_reducer_kills_survivors`. **Cost.** None.
