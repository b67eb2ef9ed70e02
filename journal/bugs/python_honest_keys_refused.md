# Keys that shared an array which they do not compare were refused

**How it showed.** A program saved a set of frozen dataclasses, the cells of a map. Each referred to one array, in a field with `compare=False`.
As soon as some coordinates were negative, `save` and `all_gather` raised `ValueError`. No release had this.

**Found by** [a reviewer](review-python-values.md) of [python_shared_lists_slow_keys](python_shared_lists_slow_keys.md), whose fix caused it.

**Cause.** In Python, -1 and -2 have one hash, so honest keys often collide. The cost of comparing them counted every field, also those that `==` never reads.

**Fix.** Fields with `compare=False` are not counted.

**Tests.** `test_honest_keys_refused` in `tests/bindings/python/keys.py`. `tests/bindings/python/values.py` shows that the other fields of such a class still count.

**Cost.** A hand-written `__eq__` that reads such a field in spite of its declaration now belongs to [the open bug](python_own_hash_walks_shared_lists.md).

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
