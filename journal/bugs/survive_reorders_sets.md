# A set in `State` comes back in another order

**Found by** a model that tested the fixes of `survive`. Each round drew `random.sample(list(state.unlabelled), n)` from a set of integers, whose order is the same in every run without a fault. One kill gave other samples and weights, with no error.

**Cause.** `Collection.put` in `_kinds.py` cleared and refilled the set, whose order depends on its table's size and history.

**Fix.** Each commit refills the set as a restore does, and resets the place at which `pop` searches. It keeps the set's order if a refill gives that again, and otherwise inserts by hash, so a set that does not change keeps one order from its first commit on.
The order of strings still depends on `PYTHONHASHSEED`, as it does between two runs without a fault.

A `frozenset` cannot be refilled, so each commit puts in its place the equal one that a restore would make. Refusing it was rejected, since most are only asked for their members.

**Test.** The scenario `survive_reorders_sets`. In its control, the loop sorts the set. `survive_reorders_frozen_sets` has the frozen ones.
