# What happened

A thread and an asyncio task received the same messages of one sender. The task was cancelled, and the thread got message 2 and then message 1. Each came once.

**Cause.** Message 1 had matched the task's receive, and the thread was shown message 2 before the task's loop ran again. The cancellation then put message 1 back.
Only [tasks of one loop](python_tasks_see_messages_reordered.md) waited for each other. Even they did not in four cases:

- The earlier receive had a narrower mask, and could not have had the later message.
- The later one was a claiming peek.
- The earlier one's task was cancelled before its first step, as by `wait_for` with no time left.
- A receive between the two gave its message back in order to move up.

**Fix.** One rule holds for every look, by any thread or task (`Receives::has_turn`). A result is not shown while an earlier receive has an older message that this one could have had, and a wait may still give that back.
The rule follows chains of overlapping patterns. A receive that a task has posted counts as awaited until the loop's next round, and one that `done` has found unfinished until it is shown or dropped. A claiming peek moves up like a receive.

An earlier receive that nobody has waited or polled for is passed, since nobody may ever look at it and P2 gives the later message to the later receive. From then on it keeps its message, and its first look shows it, so no timeout gives it back.
Only the program's own `close` or drop of that request can, or a cancellation before that look.

**When the loop is blocked** until that very thread goes on, no answer is right. Message 2 is wrong if the task is then cancelled. Message 1 breaks P2 if it is not. To let the task ignore its cancellation would lose
the message for a program that cancels a task and forgets it. So after the peer timeout the thread's wait raises `TimedOut`, with the remedy, and both messages stay.
A task that has posted both receives, and blocks its own loop on the later one, has chosen that order, and gets its result at once.

**Tests.** The scenario `python_thread_overtakes_task`, six cases in `tests/bindings/python/cancellation.py`, and `threads_and_tasks.py`. In that, two threads and six tasks of two loops compete at random.
Each result is compared with all that anybody had been shown before its receive was posted.

**Cost.** A busy loop, or a thread that computes between two calls of `done`, delays those that compete with it, and after the peer timeout fails their waits. `keep_posted` avoids that. A small message waits for an older large one that it could have had.
A result costs a walk over the earlier pending receives if another could have had its message, and each step of a task that posts receives costs a timer.
