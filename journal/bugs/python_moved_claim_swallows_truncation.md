# What happened

A message vanished, and no receive reported it, though its send may have succeeded. With 3% of all buffers too small, a random mix of receives and claims lost 73 messages of 2,265.

**Cause.** What is left of a truncated message [is put back](python_truncation_swallowed.md). A claiming peek that moves up receives its message first, which for such a one ends with `truncated`. It put back only what had ended with success.

**Fix.** It puts back whatever any other receive would.

**Tests.** `test_a_claim_that_moves_up_gives_back_what_is_left_of_a_truncated_message` in `tests/bindings/python/cancellation.py`, and `Python.WaitsThatAreSteppedAtRandomAgreeWithAModel`. **Cost.** None.
