# A `TimedOut` exception kept a dropped receive posted, so messages came out of order

A program that asked again inside its `except` block got 1, 0, 2.

**Cause.** The finalizer did the withdrawing, and the traceback held the request.

**Fix.** The wait itself withdraws the receive: see [python.md](../python.md#withdrawing-at-once). The back end for PyTorch asks for `keep_posted`.

**Tests.** The scenario `python_timeout_keeps_receive`; `test_a_wait_that_times_out_withdraws_its_receive_though_the_request_lives_on` in `tests/bindings/python/cancellation.py`.

**Cost.** A program that times out on a receive, and then needs the peer's send to complete before it asks again, must say `keep_posted`.

**A bug that the fix caused.** Under backpressure a held message goes only to a receive that stays posted for a round trip, so polls that were shorter never got it.
A wait that times out now first lets such senders answer, for at most 100 ms (`tests/bindings/python/held_poll.py`). That costs a peek for each timeout. For a cancelled `await`, see [python_short_polls_starve](python_short_polls_starve.md).
