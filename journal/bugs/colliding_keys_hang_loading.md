# What happened

A peer's Python value of 1.6 MB took 9 s to load, and the time grew with the square of the size. Its keys were multiples of 2^61 - 1, which all hash alike. Small keys with different hashes along one sequence of probes took 15 s.

**Cause.** Python hashes numbers alike in every process, so the sender can choose where they fall in the receiver's table.

**Fix.** Keys are read first, and then inserted a few hundred at a time. If inserting has taken a second more of the thread's processor time than ten times all the reading, the value is refused with `ValueError`.
Honest keys take a fraction of the reading.

**Test.** `test_keys_that_collide_are_refused_and_as_many_others_are_not` in `tests/bindings/python/values.py`.

**Cost.** Two readings of a clock for each table: 200,000 small dictionaries load in 2.0 s in place of 1.3. A set is built twice. A value of the program's own whose keys collide so badly is refused too, and perhaps only on the slower ranks.

**Rejected.** Counting equal hashes misses the second attack. Predicting the probes would tie the loader to one version of Python.
