# What happened

A message was confirmed to its sender, and went back when its receive was given up. A receive with a smaller buffer was posted afterwards, and was given up too. The next receive had room for the whole message, but got only its first bytes, and `Truncated`.

**Found by** the author of another fix, with `tests/bindings/python/everything_at_once.py`.

**Cause.** [python_cancelled_gather_cuts_message](python_cancelled_gather_cuts_message.md) kept a copy only for the receives that were posted when the message went back.

**Fix.** The endpoint keeps a copy of every message that has gone back, until it is shown or discarded. The copies that receives shared (`Uncut`) are gone.

**Test.** `test_a_message_that_went_back_is_not_cut_by_a_receive_that_is_given_up` in `tests/bindings/python/cancellation.py`.
It has the steps of `test_a_truncation_is_reported_though_its_receive_is_given_up`, which had expected the cut. That test now uses a message that was cut on its arrival, and asserts what it did before.

**Cost.** One more copy of each message that goes back. If `refresh` discards a message whose sender has restarted at the same address, its copy stays until the next recovery or the endpoint's end.
