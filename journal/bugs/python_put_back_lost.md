# Python dropped a message whose send had succeeded, if its sender then died or restarted

A message landed between two polls. After its sender's restart the receiver got only the next one, with no error; after a kill it got `peer_exited`.

**Cause.** The library dropped a message that had been put back when its session failed or its sender restarted.

**Fix.** `ReturnedMessages` keeps it. A restart only notes where the new incarnation's messages begin, and the older ones go when the program calls `restarted` or `refresh`, or with the epoch. The chaos checker's excuse for such a loss is gone.

**Tests.** The scenario `python_put_back_lost`; `PutBack.AMessageOutlivesItsSendersFailureAndRestart`, and `test_a_message_outlives_its_sender_and_the_next_at_that_address` in `tests/bindings/python/cancellation.py`.

**Cost.** A program may be given a dead sender's message after it has heard of the death.

**Tests that were replaced.** These waited for a send to match a receive whose wait had timed out, which can no longer happen. Each now leaves the receive posted by `done()`, and is otherwise the same:
this bug's check, which also gives the receive up by cancelling its task and demands the order; `abandoned_receive.py`; and `test_a_polling_loop_gets_every_message_once_and_in_order`.
`test_a_wait_that_times_out_withdraws_its_receive_though_the_request_lives_on` covers the timeout. The test of a receive that keeps its place now says `keep_posted`.
The unit test that demanded the loss now demands delivery, and the one about restarts now has the application name the restart.
