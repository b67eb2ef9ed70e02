# The Python package

**The problem.** A job has one completion queue, but in Python any thread or event loop may wait for any one request,
and Ctrl-C can strike between any two bytecodes.

| option | verdict |
|---|---|
| Hand completions to Python and match them there | Not built. A `KeyboardInterrupt` between taking a completion and recording it would lose it for good. |
| A thread that serves all waiters | Not built. Each message would cost a wake-up and a fight for the GIL. |
| Match in C++, in whichever thread waits | Chosen. One waiter sleeps in the queue and the others behind it; an event loop sleeps on the queue's descriptor. |

Buffers are held through the buffer protocol and not by a reference, so a pending `bytearray` cannot be resized either.

`bench/run python`: 1 MiB back and forth between two ranks, alternately, in GB/s, median and range. The machine's
load was about 50, and the ranges are wider than the difference: read these as "the same", not "Python is faster".

| | C++ | Python | ratio |
|---|---|---|---|
| shm, 7 runs | 7.98 (6.33-8.80) | 8.46 (6.84-8.73) | 106% |
| udp, 7 runs | 3.32 (2.97-3.66) | 3.33 (1.27-3.52) | 100% |
| shm, 9 runs, later | 6.04 (5.40-7.76) | 6.87 (4.96-8.40) | 114% |
| udp, 9 runs, later | 3.49 (2.87-4.03) | 3.23 (1.97-3.95) | 93% |

## Giving up on a receive

Cancelling a receive is easy until it has matched: its sender has then been told of success. The first answer was for the binding to keep
such messages and look among them before each receive. That was a second matching engine, which knew nothing of epochs or incarnations.
It delivered a message across a recovery and from a dead incarnation. And in `request = endpoint.receive(..., buffer)` the new receive
is posted before the old one is dropped, so the old one put back what the new one had written: 1, 1, 2, 4, 4, 5 for 0, 1, 2, 3, 4, 5.

| option | verdict |
|---|---|
| A timeout cancels the receive, and returns the message if it comes too late for that | Exact, and the least code. But a peer's send then waits until we ask again, so a program that polls once and goes on to a barrier hangs. |
| Swallow asyncio's cancellation and return the message | It suits `wait_for`, but `gather` and a cancelled outer task throw the result away. |
| The next call with the same arguments continues the old operation | It is a table of messages in the binding again, and a peek or another pattern would not see them. |
| The library takes the message back | Chosen: `Endpoint::put_back`, in `messaging/matching/returned_messages`. |

Every message gets the next number of its endpoint as it arrives, which costs the short path an increment and a store. That number orders the returned
messages, tells whether one came before its sender's restart, and belongs to no other endpoint, so to no other epoch. A returned message
outlives its sender's closing. At first it outlived a failed session too, which P5 forbids. Dropping it in silence would make a live sender's
success false, so the receive that would have had it now fails, as with a half-received message.

Python decides only *when* to withdraw. Two rules make the polling loop exact. A receive that was given up is withdrawn before another gets its
buffer. And when it is dropped with a message, the same call made since then is withdrawn too and posted again behind it. We did not let a new
call simply take the old one's place, since a program that keeps both would have had its messages swapped. What remains is inherent: of several
receives that run at once, a later one may have shown its message before an earlier one is given up.

`wait_for` with a timeout of 0 cancels its task before the first step, so the request never saw it. A request is therefore a
coroutine itself, and asyncio throws the cancellation straight into it. `tests/bindings/python/cancellation.py` cancels at random moments, in mid-message too.

### Withdrawing at once

The two rules above guessed from reference counts, earlier looks and buffer addresses that a receive had been abandoned, and mended the guess in Python, without a
lock. Nine bugs came of that ([the list](bugs/README.md)), and both rules are gone. A wait that gives up now withdraws its receive there and then, which is the first
option of the table, and its price is accepted: a program that polls once and goes on to a barrier must say `keep_posted`. `done` does not withdraw, since
it stands for `MPI_Test`, and a window of receives that is polled must keep its order.

All state is in C++, and changes under the GIL with no Python code in between (`bindings/python/src/receives.hpp`). What is left to a finalizer is a receive that nobody
waited for, and the finalizer only marks it: whichever thread takes its completion puts the message back. Two mechanisms make that exact, and neither decides that
anything was abandoned. Later receives that could have had the message start over, if the program has not seen their results. And a receive into a buffer
that holds another's unseen message lands in spare memory.

| option | verdict |
|---|---|
| A stand-in receive with a buffer of its own stays posted after a timeout | No program would hang. But a send would succeed although the program had stopped asking for good. |
| `done` withdraws too | `if not request.done(): compute()`, followed by a wait for a send, would deadlock two peers, and a window of receives would lose its order. |
| A second receive into a buffer withdraws the first | It is the old guess. It deadlocks a program that receives from all peers into one scratch buffer. |
| A finalizer cancels, and leaves a matched message in the buffer | The sender's success would be false whenever the message came before the exception. |

A message that was put back now outlives its sender. It was delivered while that sender lived, so P5 has no claim on it.

Receives still match in the order of posting. If the program has been given the result of a later receive, and only then gives up on an earlier one, the earlier
message is the next that it gets. No design can prevent that without making `second.wait()` wait for `first`.
That is done only where it cannot deadlock, between the tasks of one event loop: see [python_tasks_see_messages_reordered](bugs/python_tasks_see_messages_reordered.md).

## The collector inside a reduction

A reduction's own operation ran under the groups' mutex, and the collector may free a group at any allocation. Deferring the removal of groups
would have mended that one finaliser, but not one that closes a job or aborts a group, nor a C++ operation that takes the application's own
lock. So the call now waits for the operation as for a transfer, and the runtime runs it with the mutex released. Built-in operations still run inline.

## Ctrl-C

A blocking collective that is interrupted could go on in the background, as a request does. But a program that catches the exception and repeats
the call would then be one call ahead of the others, and get wrong answers. So it aborts its group. In a job that survives it revokes the epoch,
since `Canceled` would end the other ranks too. `close` cannot be called in slices, so it lingers on a thread of its own. Still not cut short, and bounded by the
peer timeout: the wait for an aborted call's last transfers, and the check in `refresh` that a session is with the new incarnation.

## Exit with daemon threads

During shutdown CPython ends a thread that asks for the GIL with `pthread_exit`. That unwinds through the `noexcept` destructor
that had asked, and the process aborts. Letting it unwind would run destructors of Python objects without the GIL. So the thread is
parked for good, which is what CPython itself does from 3.14 on.
