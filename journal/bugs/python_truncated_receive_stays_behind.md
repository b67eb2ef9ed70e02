# What happened

Two receives had matched two messages of one sender, and the second had been truncated. The first was given up. The program was told of the truncation of message 2, and then got message 1.

**Cause.** [A truncated message could be put back](python_truncation_swallowed.md), but only a receive with a whole one moved up, or waited for its turn.

**Fix.** A truncated one does both too.

**Test.** `test_a_truncated_receive_moves_up_like_any_other` in `tests/bindings/python/cancellation.py`. **Cost.** None.
