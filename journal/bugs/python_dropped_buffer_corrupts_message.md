# What happened

A program dropped a receive that had matched, and then wrote to its buffer. The next receive got what it had written in place of the message.

**Cause.** The message was copied out of the buffer only when somebody next took completions.

**Fix.** Giving up records all completions at once (`Requests::record_now`), also those that another thread has taken and is waiting for the GIL to record.

**Test.** `test_a_buffer_may_be_written_once_the_receive_that_filled_it_is_dropped` in `tests/bindings/python/cancellation.py`.

**Cost.** The finalizer of a receive that has matched polls the queue, and wakes a thread that is sleeping in it.

**What no finalizer can do.** It must not block, so a large message that is landing just then goes on landing; `close` waits for it. A request that a traceback keeps alive has not been dropped at all.
In both cases the buffer is still the library's, as api.md says. To be safe from a program that writes to it anyway, every receive would have to land in memory of its own, and be copied.
