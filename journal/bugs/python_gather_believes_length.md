# What happened

In Python's `Job.all_gather`, a rank claimed that its value had a gigabyte, and sent none of it. The other rank filled 3 GB. A larger claim would have had it killed.

**Cause.** Every rank padded its value to the longest that was claimed, and made room for all of them at once.

**Fix.** Values are gathered a megabyte at a time, so memory is taken only for what has arrived.

**Test.** The scenario `python_gather_believes_length`.

**Cost.** One more collective for each megabyte beyond the first.
