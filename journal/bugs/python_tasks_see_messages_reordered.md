# What happened

Eight tasks polled for the same messages with `asyncio.wait_for`. One got message 711 and then 710, with no fault.

**Cause.** It was shown 711 while 710 was with another task's receive. That task was cancelled, and put 710 back.

**Fix.** A task is not shown a message while another task of its loop is waiting with an older one that it has in common with it (`Receives::has_turn`). That wait always ends, by a result or a withdrawal. A receive from any peer
does not know whose message is landing in it, and to wait for all such would let one paused client stop a server. So the library says (`Endpoint::is_overtaken`).

**Tests.** `test_no_task_is_shown_a_later_message_while_another_may_give_an_earlier_one_back` and `test_tasks_that_poll_for_the_same_messages_get_each_once_and_in_order` in `tests/bindings/python/cancellation.py`.

**Cost.** A task with a small message waits for an older large one of the same sender that it could have had. Each result costs a walk over the earlier pending receives.

Threads, and tasks of other loops, [came later](python_thread_overtakes_task.md).
