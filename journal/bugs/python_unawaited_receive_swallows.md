# A receive that was dropped before anybody waited for it swallowed a message

A task posted a receive, and was cancelled while it awaited a send. The receive stayed posted and took message 0.

**Cause.** The finalizer withdrew only receives that had been looked at.

**Fix.** It withdraws every receive whose result the program has not had, unless that has a counter, and never blocks. If the receive has matched, its message is put back and later receives move up: see [python.md](../python.md#withdrawing-at-once). `close()` does the same at a moment of the program's choosing.

**Tests.** The scenario `python_unawaited_receive_swallows`; `test_a_receive_that_is_dropped_without_a_look_takes_no_message`, `test_later_receives_move_up_when_an_earlier_one_is_given_up` and `test_polling_by_done_with_a_new_request_each_time` in `tests/bindings/python/cancellation.py`.

**Cost.** A program that drops its request and reads the buffer later must keep the request, or give a counter. Of several unseen receives into one buffer, all but the first cost a copy and memory of their own. While a withdrawn receive's message is still landing, other receives that could match it show nothing.

**An attempt that failed.** At first only *later* receives started over, and only if a message came back. A random mixture of all ways to give up (`giving_up_at_random.py`) then
reordered a message in 3 runs of 28: a receive that was left unposted for a withdrawn peek, which turned out to have nothing, was overtaken by the next.
