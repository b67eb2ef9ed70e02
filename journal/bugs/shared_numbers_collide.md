# What happened

A peer's Python value of 1.3 MB took 9 s to load, and the time grew with the square of the size, in spite of [the guard against colliding keys](colliding_keys_hang_loading.md).

**Cause.** The loader keeps shared values in a dictionary of its own, under numbers that the sender chose.

**Fix.** The numbers must come in order, as every honest sender's do.

**Test.** `test_the_numbers_of_shared_values_cannot_be_made_to_collide` in `tests/bindings/python/values.py`. **Cost.** None.
