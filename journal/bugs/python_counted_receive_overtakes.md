# What happened

Of two receives with one pattern, the later one had a `counter`, and got the older message.

**Cause.** Receives are withdrawn and posted again when an earlier one gives its message back, or when they must leave a shared buffer. In the first case a counted receive stayed posted, and so came to be ahead of them. One whose request had been dropped did so in both cases.

**Fix.** A counted receive that has not matched is posted again with the others. A dropped one keeps its place until it ends.

One that had matched did not move up until [a later fix](python_counted_receive_passes_older.md).

**Tests.** `test_a_counted_receive_stays_behind_one_that_moves_up` and the next in `tests/bindings/python/cancellation.py`. **Cost.** An entry in two tables for each dropped receive that is still posted.
