# What happened

A peer's Python value of 1.6 MB took 9 s to load, and the time grew with the square of the size. Its keys were multiples of 2^61 - 1, which all hash alike. Small keys with different hashes along one sequence of probes took 15 s.

**Cause.** Python hashes numbers alike in every process, so the sender can choose where they fall in the receiver's table.

**Fix.** Before a table of more than 260 keys is filled, `_hash_tables.py` counts the probes that CPython will make. If they come to more than 260 for each insertion, the value is refused with `ValueError`.
The most regular honest keys that were tried take 88. Nothing that is slow to hash or to compare may be shared, so the work is linear in the size of the value.

**Tests.** Those with `keys`, `collide` or `slow` in their names in `tests/bindings/python/values.py`.

**Cost.** A dictionary of 500,000 strings loads in 2.1 s in place of 1.4, and a set of as many numbers in 2.6 s in place of 0.4. A dtype is written out for each array. A value of the program's own whose keys collide so badly is refused too.

**A failed attempt** went by processor time: see [slow_loading_is_refused](slow_loading_is_refused.md) and [shared_numbers_collide](shared_numbers_collide.md).

**Rejected.** Counting equal hashes misses the second attack.
