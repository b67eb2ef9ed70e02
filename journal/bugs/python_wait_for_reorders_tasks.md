# Tasks under `asyncio.wait_for` saw messages out of order

Found by a model that tested 5f690077. Among four tasks, 5 to 11 of one sender's 3,000 messages came after a later one. `next_write` had the same fault.

**Cause.** Up to Python 3.11, `wait_for` runs a request as a task of its own. The result counted as shown when that task ended, and its caller woke up to two turns of the loop later.

**Fix.** Such a result is *in transit* for those two turns (`ResultsInTransit`), and holds back the receives of that loop which could have had it.
Putting off its acceptance was rejected: a loop may stop within those turns, and the message would then be handed back although the program has it.

**Test.** `test_no_task_overtakes_one_to_which_wait_for_is_bringing_an_older_message`.
