# A cancelled peek kept the report of a lost message

**How it showed.** A message was lost ahead of an adopted one. A task that awaited a peek for it was cancelled before it had seen the result, and the program still referred to the request.
The next receive got the adopted message, and nothing had said that one was missing before it.

**Found by** [a reviewer](review-python-last.md) of [python_cancellation_swallows_gap](python_cancellation_swallows_gap.md). About a third of its random runs differed from their model.

**Cause.** A peek that only looks takes no message, so it was never withdrawn when its wait gave up. But it does take the report of a lost one, also when it is posted again behind another that was given up.

**Fix.** It stays only while it awaits the answers of senders that hold messages. Otherwise it is withdrawn like a receive, and the report goes back.

**Test.** `test_a_cancelled_peek_does_not_keep_the_report_of_a_lost_message` in `tests/bindings/python/cancellation.py`.

**Cost.** None seen.

**Another thread (K22).** Such a peek delayed no other receive, so another thread got the later message and then the report. That was known by reading, and the scenario `python_thread_overtakes_gap` showed it. Whatever may hand something back must keep its turn, so a peek now does, as a receive does.
