# What happened

`save` accepted a chain of 200 dataclasses, or a `Counter` with 300 NaNs, and replaced the last version. After a crash every `restore` raised `ValueError`, for all of that rank's values.

**Found by** a tester of what operators use.

**Cause.** All limits on plain data were the reader's. It also takes more frames for a level than the writer. And JSON makes one object of all NaNs, which the reader took for a repeated key.

**Fix.** `save` loads what it has written, and is refused on all ranks if that fails, so that no limit can be missed. A `restore` may be called from deeper in the stack than the `save`.
So the writer also takes only as many levels as an eighth of the recursion limit, which leaves the caller at least a quarter of its frames. Each NaN is written as its bytes.

**Tests.** The scenario `python_saved_checkpoint_cannot_be_restored`; `test_what_could_not_be_restored_is_not_saved` and the next in `tests/bindings/python/values.py`.

**Cost.** A `save` takes 46 ms and not 24 for a list of 100,000 floats, and 360 ms and not 61 for a dictionary of as many strings. An array inside a container is copied once more: 93 ms and not 49 for 64 MiB.
Arrays and bytes that are given under their own names cost nothing more. Values of more than 125 levels, of which some could be loaded before, need a higher recursion limit, in `all_gather` too.
