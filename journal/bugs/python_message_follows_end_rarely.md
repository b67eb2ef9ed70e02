# What happened

**Open.** Threads and tasks competed for the messages of senders that closed or were killed. A receive reported a sender's end, and one that was posted afterwards got a message of that sender. No message was lost or repeated before that.
It shows in about one run in a hundred of `tests/bindings/python/everything_at_once.py`, and has been seen only over UDP.

**Found by** the author of another fix.

**Cause.** Not known. It may be the binding's, the library's or the test's.

**Attempts.** Two ways to this were reproduced step by step and fixed: [python_passed_receive_returns_after_end](python_passed_receive_returns_after_end.md) and [python_stale_peek_shows_end](python_stale_peek_shows_end.md).
It showed once in 91 runs after both. Runs with 30 short lives each did not show it. The next step is to record each failure's code, and whether the late message was confirmed or had gone back.

**Test.** `tests/bugs/python_message_follows_end_rarely`, an expected failure. Only that check has the program judge the senders' ends, by `JUDGE_ENDS`. The fix should delete that switch.
