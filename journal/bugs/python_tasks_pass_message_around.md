# What happened

Two tasks polled for the same messages, with timeouts shorter than a round of their event loop. Under backpressure neither ever got one, though 40 were waiting.

**Cause.** Such a wait can succeed only at its first look. Each task posted while the other's receive had the oldest message, and so [waited for its turn](python_tasks_see_messages_reordered.md).
The other was then cancelled and handed the message on, and posted again behind this one, whose own cancellation was due.

**Fix.** A cancelled task that has given a message back lets the loop run until no other task of it has such a one, or until any result has been shown. The last to give up then finds the message free.

**Test.** `test_tasks_that_are_always_cancelled_in_the_next_round_of_the_loop_still_get_messages` in `tests/bindings/python/cancellation.py`.

**Cost.** Such a cancellation takes some rounds of the loop longer, and at most 100 ms.
