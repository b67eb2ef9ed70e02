# A job that shrinks dies of an object that cannot be copied

**Found by** a model that tested the fixes of `survive`. With `allow_pickle`, `State` held a logger whose `__getattr__` reads one of its own attributes. Replacements were exact, but a smaller job died of a `RecursionError`.

**Cause.** `Commits._data_in` kept a lost rank's data by `copy.deepcopy`, which asks the still empty copy for `__setstate__`.

**Fix.** The copy is made by packing and unpacking, as a replacement gets its own. A `defaultdict` whose factory is the program's becomes a `dict` there, since later commits must hold it.

**Test.** The scenario of this name.
