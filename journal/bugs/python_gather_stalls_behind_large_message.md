# What happened

`asyncio.gather` over 4,000 receives of one sender, whose first message had 80 MB, had not ended after 6 s. It now takes 0.3 s.

**Cause.** All the later tasks [waited for their turn](python_thread_overtakes_task.md) behind the first. They were woken in the order of their addresses, so only a few got their result in each round of the loop. The rest walked over all earlier receives, and slept again.

**Fix.** Followers are woken in the order of posting. A receive follows the nearest one that is landing, or is awaited in its own loop, so each result wakes only the next.

**Test.** `test_many_tasks_behind_one_leader_are_each_woken_only_a_few_times` in `tests/bindings/python/cancellation.py`.

**Cost.** If another thread blocks the head of such a queue for good, its tasks get `TimedOut` one after the other, each after the peer timeout.
