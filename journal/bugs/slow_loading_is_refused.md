# What happened

An honest Python value, a dictionary with one key, was refused with "its keys collide".

**Cause.** [The guard against colliding keys](colliding_keys_hang_loading.md) went by the thread's processor time. It blamed the keys for any second that passed amid an insertion: a slow `__hash__`, a signal's handler or a collection of a large heap.
So one rank could refuse what the others took, or a checkpoint that it had saved.

**Fix.** Probes are counted, and no clock is read.

**Test.** `test_a_value_is_not_refused_for_the_time_that_loading_it_takes` in `tests/bindings/python/values.py`. **Cost.** See the other page.
