# What happened

Without `allow_pickle`, a holder of the key could still attack a Python rank through `Job.all_gather`, a checkpoint or the state of `survive`:

- The dtype `V2147483647,V2147483585,V72` wraps to 8 bytes, with a field at offset -64. The array's field was then other memory of the process, at any offset that the peer chose, to read and to write.
- The dtype `M8[s/0]` killed the rank with `SIGFPE`.
- A chain of 10,000 arrays of objects overflowed the stack when it was freed.
- 3 KB of lists that share their parts took for ever to print in an error's text, and frozen dataclasses took for ever to hash. A `range` as a named tuple's fields or an array's shape took any memory or time.

**Cause.** The loader handed a peer's values to NumPy, to enumerations and to `tuple`, which all trust their arguments.

**Fix.** A dtype has a small grammar of its own, in which sizes and offsets are checked. Enumerations go by name, and flags by number. Nothing that is hashed by its parts may be shared. Containers that Python frees by recursion may lie at most 16 deep directly in one another. Shapes and a checkpoint's list of contents are checked before they are iterated.

**Tests.** The three tests of forged dtypes, costs and chains in `tests/bindings/python/values.py`.

**Cost.** A frozen dataclass that occurs twice in a value arrives as two equal ones.

**Found later:** [colliding_keys_hang_loading](colliding_keys_hang_loading.md) and [forged_shape_kills_rank](forged_shape_kills_rank.md).
