# What happened

Three loops never got a message that was there for them: under backpressure, `asyncio.wait_for` with a timeout below the round trip, and `done` with a new request each time;
and anywhere, `wait_for` on one request with a timeout below one turn of the event loop.

**Cause.** A held message needs a receive that stays posted for a round trip, and a cancelled task withdrew its receive sooner. If the message did come, it was put back, counted as held, and needed another round trip.
A request that was awaited again was posted by its first look, and cancelled before the second.

**Fix.** A cancellation lets holders answer, as a timeout does. A message that was put back goes at once to a receive that asks for no more than the one that had it, since that one left no older match held;
`put_back` takes its `ignore` for this. A wait posts the request and takes completions before its first look.

**Tests.** `tests/bindings/python/held_poll.py`; `PutBack.AMessageBehindHeldOnesGoesAtOnceToAReceiveThatAsksForNoMoreThanItsFirst`; `test_a_request_that_is_awaited_again_gets_a_waiting_message_however_short_the_timeout`. `PutBackFuzz` checks the order with the new rule.
In `PutBack.AMessageThatWaitsBehindHeldOnesOutlivesItsSendersClosing` the second receive now asks for more tags than the first, so that it still has to wait, and the test asserts that it does.

**Cost.** A peek for each cancellation, which under backpressure lasts a round trip and at most 100 ms. One more poll of the queue for each `await` of a receive.

**Afterwards.** Receives that were dropped within a round trip still starved, [until the library remembered their candidates](python_timed_receive_misses_held_message.md).
