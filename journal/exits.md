# Exiting right after the last call

A rank that exited with its job open could fail a call that another rank was still in. `tests/programs/c_exiting.c` showed three causes, over UDP on one machine.

| cause | runs that failed before | remedy |
|---|---|---|
| A last message was lost, and nobody was left to repeat it. | 8 of 36, with 10% loss | The job is closed at `exit`. |
| After many calls in a row, a rank holds its ACKs back for the next. | 16 of 18 large calls, without loss | A send to a rank that has provably exited needs no ACK. |
| It holds the last message down the tree back in the same way. | 30 of 30 small calls on 5 and 12 ranks, without loss | A blocking call that ends with such a message reads its queue once, which sends it. |

None of those runs fails now.

## The missing ACK

Sending every ACK before a call returns would cost a packet for each peer and call, and would not help if that packet were lost. But the sender does not need
the ACK. Its own result is complete, a rank that has exited waits for nothing, and any rank that needs more from it has a receive that fails. A peer that is only silent
may come back and wait, so that still fails the group. A send that never left fails too, since its receiver cannot have finished.

## The held message

These are the microseconds for an all-reduce of 8 bytes in a loop, as the median and the range of five alternating runs.

| | before | one more read of the queue after any such message | before | only after one to the network (chosen) |
|---|---|---|---|---|
| 7 ranks, shared memory | 3.05 (2.89 to 3.23) | 4.12 (4.07 to 4.44) | 3.32 (3.00 to 3.53) | 3.37 (3.23 to 5.00) |
| 7 ranks, UDP | 24.1 (23.9 to 27.2) | 24.5 (23.6 to 30.6) | 24.8 (24.1 to 26.3) | 24.6 (24.1 to 27.0) |

Shared memory holds no message back, so it needs no such read.

## Closing at exit

- **Not `atexit`.** A handler that `join` registers would run before those that the program registered earlier, and before the destructors of its static objects, which may
  still make a last barrier. The library's own finalizer runs after them all. Another library's may still follow it, so it only registers a handler with `on_exit`,
  which runs last.
- **Not while a call is pending,** and a pending send aborts its endpoint. Its buffer may have been on the stack of `main`, and lingering would deliver whatever is there now as a good message.
  For the same reason regions are closed and receives are canceled before any waiting. At first they were not, and a peer read a region a second after `main` had returned.
- **A reply to a read may still be sent again** from its region. Aborting while one lacked its ACK lost a last inject in 14 of 200 correct runs at 30% loss, and
  copying it would touch freed memory even when nothing is lost.
- **Those cancellations are not reported.** A thread that waits for one would wake with an error, and might turn the exit into an abort.
- **Not from a signal handler,** which may have interrupted the thread that makes progress. A handler that leaves its signal unblocked is not recognized. So the closing runs on a
  thread of its own, and the exit waits for it for at most 10 s.

A tagged send to a rank that ends by `_exit` right after receiving it may still fail as `may_have_happened`. There the ACK is the promise.
