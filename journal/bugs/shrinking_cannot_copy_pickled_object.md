# A job that shrinks dies of an object that cannot be copied

**Found by** a model that tested the fixes of `survive`. With `allow_pickle`, `State` held a logger whose `__getattr__` reads one of its own attributes. Replacements were exact, but a smaller job died of a `RecursionError`.

**Cause.** `Commits._data_in` keeps a lost rank's data by `copy.deepcopy`, which asks the still empty copy for `__setstate__`.

**Fix.** None has been tried.

**Test.** The expected failure of this name.
