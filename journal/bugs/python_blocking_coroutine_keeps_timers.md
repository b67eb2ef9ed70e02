# What happened

A coroutine that used blocking receives and never let its loop run, as a notebook's cell does, kept a timer for each receive, and so grew without bound. No release had this.

**Cause.** [A task's receive counts as awaited until the loop's next round](python_thread_overtakes_task.md), and each had a timer of its own for that.

**Fix.** All that a task posts in one step share a timer, which refers to them weakly.

**Test.** `test_a_task_that_never_lets_its_loop_run_keeps_nothing_of_its_receives` in `tests/bindings/python/cancellation.py`.

**Cost.** A step that posts a receive schedules one callback more.
