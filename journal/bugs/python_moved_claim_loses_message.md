# What happened

A claiming peek gave a claim that `receive_claimed` refused with `InvalidArgument`. Its message was lost, though the send had succeeded. On busy cores `threads_and_tasks.py` failed so in 4 runs of 48. No release had this.

**Cause.** To [move up](python_thread_overtakes_task.md), a peek first receives its claimed message into spare memory. It may have to move up only because another receive overlaps both it and the one that was given up.
If that link was withdrawn while the message landed, the peek no longer counted as affected. It was shown the completion of its hidden receive, and the spare memory was freed.

**Fix.** A peek that has used up its claim stays affected until it has put the message back (`Receives::affected_by`).

**Test.** `test_a_claim_that_has_begun_to_move_up_keeps_its_message_when_it_no_longer_needs_to` in `tests/bindings/python/cancellation.py`. **Cost.** None.
