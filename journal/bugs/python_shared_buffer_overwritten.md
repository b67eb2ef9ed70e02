# What happened

Two receives had the same buffer, as when a traceback keeps an old request alive. Showing the second one's message overwrote the first one's, which was then delivered corrupt. Or the first one's landed later, over what the program was reading.

**Cause.** The first receive was moved to spare memory only if its completion had been recorded.

**Fix.** `Receives::evict` moves it in any case. If it is unmatched it is posted again, and later receives behind it. If its message is landing, the second waits for that.

**Test.** `test_two_receives_into_one_buffer_do_not_overwrite_each_others_messages` in `tests/bindings/python/cancellation.py`.

**Cost.** Of receives that share a buffer, all may wait for one whose sender is paused in mid-message.
