# What happened

**This bug is open.** A thread and an asyncio task received the same messages of one sender. The task was cancelled, and the thread got message 2 and then message 1. Each came once.
api.md says that a withdrawn receive is as if it had never been posted. Threads alone, and [tasks of one loop](python_tasks_see_messages_reordered.md), keep the order.

**Cause.** Message 1 had matched the task's receive, and the thread was shown message 2 before the task's loop ran again. The cancellation then put message 1 back.

**Ways that were weighed,** by reasoning alone:

- The thread could wait for the task, as tasks of one loop do. That deadlocks if the loop is blocked until this thread goes on.
- The thread could take message 1 from the task. If the task is then not cancelled, the earlier receive gets the later message, which breaks P2 without any cancellation.
- The task could keep message 1 in spite of its cancellation. That swallows a cancellation, which asyncio's task groups and timeouts rely on.

Until it is fixed, take the messages of one sender and tag either on threads or in one loop.

**Test.** `tests/bugs/python_thread_overtakes_task`, which is expected to fail.
