# What happened

A loop that waited again for the same request after each timeout got `peer_closed`, though a confirmed message of that sender was there for it.

**Cause.** The failure [was waiting for its turn](python_failure_overtakes_last_message.md) when the wait gave up. The withdrawn receive kept it, lost its place among the others, and showed it at the next wait, without being posted again.
A claiming peek likewise kept an old "no message".

**Fix.** A withdrawn receive keeps neither (`has_ended_empty`). It is posted again, and the failure reaches it as it reaches any poller.

**Tests.** `test_nor_is_an_end_that_a_wait_had_found_before_it_gave_up` in `tests/bindings/python/cancellation.py`, and `Python.WaitsThatAreSteppedAtRandomAgreeWithAModel`. **Cost.** None.
