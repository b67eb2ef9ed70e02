# With `allow_pickle`, an object is not restored in place

**Found by** a model that tested the fixes of `survive`. A running normalizer of a plain class was in `State` from the start, and the loop used it by its own name. After one kill `state.normalizer` was a copy.
The survivor's object was not taken back, the replacement's started from nothing, and no later commit held either. That gave other weights, with no error.

**Cause.** `Inventory._is_listed` gave a picklable opaque object no entry, so it came back as a copy.

**Fix.** Such an object is read by `__reduce_ex__`, and is given its state and items back in place. A commit is refused if the arguments of its constructor have changed, as those of an `itertools.count` do, since only a new object could have the old ones. This changed the paths within such objects, and so made format 4.

**Test.** The scenario `survive_replaces_pickled_object`. In its control, the loop writes `state.normalizer`.
