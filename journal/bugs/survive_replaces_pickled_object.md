# With `allow_pickle`, an object is not restored in place

**Found by** a model that tested the fixes of `survive`. A running normalizer of a plain class was in `State` from the start, and the loop used it by its own name. After one kill `state.normalizer` was a copy.
The survivor's object was not taken back, the replacement's started from nothing, and no later commit held either. That gave other weights, with no error.

**Cause.** `Inventory._is_listed` gives a picklable opaque object no entry, so it comes back as a copy.

**Fix.** None has been tried.

**Test.** The expected failure `survive_replaces_pickled_object`. In its control, the loop writes `state.normalizer`.
