# What happened

A rank waited for three receives by one counter, and their sender crashed. After `recover` the next `wait` raised the old `PeerFailed` again. That recovery ended three more receives, and so the job recovered for ever.

**Found by** [a reviewer](review-bindings.md).

**Cause.** Since [python_counted_receive_passes_older](python_counted_receive_passes_older.md), a wait counted only one of the failed receives, and left each of the others to a later wait.

**Fix.** It counts all that have failed by then, and raises once, as it used to.

That change also made it common for one task in `reached` to clear the descriptor on which another slept, which then woke 0.1 s late. A task that returns from `reached` now sets it again. A read of `value` can still cause that delay.

**Tests.** The scenario `python_counter_repeats_old_failure`; `test_a_task_that_finds_a_count_reached_leaves_the_news_for_another` in `tests/bindings/python/cancellation.py`.

**Cost.** One more call in `reached`, which was not measured.
