# Python threads that polled for the same messages lost some and got others twice

Of 30,000 messages, 16 workers that ran the documented polling loop lost some 400 and got some 1,000 again, with no fault.

**Cause.** A table of repeated calls tied one thread's receive to another's. One thread withdrew and posted again the other's request, and gave up the GIL in between.

**Fix.** The design was replaced: see [python.md](../python.md#withdrawing-at-once). A wait that times out withdraws its own receive, and all state changes in C++ under the GIL.

**Tests.** The scenario `python_polling_threads_lose_messages`; `test_threads_that_poll_for_the_same_messages_get_each_once` in `tests/bindings/python/cancellation.py`.

**Cost.** A peer's send no longer completes between two polls. A timeout that meets a landing message lasts until that is whole, or its sender is given up. Receives, and putting a message back, hold the GIL while they post.
