# What happened

A task's receive had matched message 1, and a later receive with a `counter` message 2. The task was cancelled. The program then got 2 from the later receive, and 1 from its next.
It had looked at neither the counter nor the buffer. Without the counter it gets 1 and 2.

**Found by** [the review of the changed tests](review-tests.md).

**Cause.** The library counted a receive as it ended, while its message could still go back. The counter might have told the program of that message, so such a receive could neither move up nor wait for its turn.
It also went the other way: `close` handed back a message that the counter had reported, so that it was had twice, and the counter fell.

**Fix.** Reading a counter, or waiting for it, is now a look at its receives, under the same rules as a look by their requests (`bindings/python/src/counters.hpp`). The program's count is made when the result is shown.
The library's count only wakes the waiters, and is subtracted. So a counted receive is like any other, and the three exceptions that were made for it are gone.
A counter leaves alone a receive that somebody else waits for or polls, since that one may give it up and would then lose the message.

**Attempts that failed.** At first a counter also left alone a receive that another task of the reader's own thread had polled. Then `done` followed by `asyncio.wait_for(counter.reached(1), ...)`, which makes a new task, never counted.

**Tests.** The scenario `python_counted_receive_passes_older`; `test_a_counted_receive_that_has_matched_moves_up` and the next four in `tests/bindings/python/cancellation.py`; `everything_at_once.py`.

**Cost.** A counter now waits, as a request does, for a competitor that has an older message. If that does not look again for the peer timeout, `wait` and `reached` raise `TimedOut`, and `value` stays lower.
A dropped receive keeps its buffer until it is counted, or until a later posting call finds that their number has doubled. On one core, reading `value` takes 1.2 µs and not 0.5, and an inject with a counted receive and its wait 4.1 µs and not 3.1.
