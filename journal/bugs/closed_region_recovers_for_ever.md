# A stale key made a surviving job recover for ever

**Found by** an independent test of c69290e7, made by a model. A read of a region that its live owner had closed gave `PeerFailed` in each of 100 epochs.

**Cause.** Every closed key was taken for a sign of its owner's exit.

**Fix.** The key gives `bad_key` once the owner has gone on. See [the ways of leaving](../ways-of-leaving.md).

**Test.** The scenario `closed_region_recovers_for_ever`.

**Cost.** An owner that stays out of the library, or whose region an exception closed, can still cause one needless recovery.
