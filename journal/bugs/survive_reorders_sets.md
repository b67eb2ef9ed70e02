# A set in `State` comes back in another order

**Found by** a model that tested the fixes of `survive`. Each round drew `random.sample(list(state.unlabelled), n)` from a set of integers, whose order is the same in every run without a fault. One kill gave other samples and weights, with no error.

**Cause.** `Collection.put` in `_kinds.py` clears and refills the set, whose order depends on its table's size and history.

**Fix.** None has been tried. The finder proposes rebuilding the set in the same way at every commit, so that all runs are alike.

**Test.** The expected failure `survive_reorders_sets`. In its control, the loop sorts the set.
