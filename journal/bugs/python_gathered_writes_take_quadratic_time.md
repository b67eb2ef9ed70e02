# `asyncio.gather` of `next_write` requests took quadratic time

Found by a model that tested ea8e9925, which brought the bug. Gathering 1,500 writes that had all landed took 33 s of CPU.

**Cause.** A write [in transit](python_wait_for_reorders_tasks.md) holds back all others of its loop. Its end woke them all, and only one got through.

**Fix.** Those that are held back stand in a line (`in_line`), of which only the first is awake.
Letting a request that is its own task pass was rejected: a caller that awaits such a task directly wakes a turn before one under `wait_for`, and would overtake it.

**Test.** `test_gathered_writes_take_a_few_steps_each_though_some_tasks_are_cancelled`.
