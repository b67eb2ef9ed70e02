# The Python package

**The problem.** A job has one completion queue, but in Python any thread or event loop may wait for any one request,
and Ctrl-C can strike between any two bytecodes.

| option | verdict |
|---|---|
| Hand completions to Python and match them there | Not built. A `KeyboardInterrupt` between taking a completion and recording it would lose it for good. |
| A thread that serves all waiters | Not built. Each message would cost a wake-up and a fight for the GIL. |
| Match in C++, in whichever thread waits | Chosen. One waiter sleeps in the queue and the others behind it; an event loop sleeps on the queue's descriptor. |

Buffers are held through the buffer protocol and not by a reference, so a pending `bytearray` cannot be resized either.

`bench/python/compare`: 1 MiB back and forth between two ranks, alternately, in GB/s, median and range. The machine's
load was about 50, and the ranges are wider than the difference: read these as "the same", not "Python is faster".

| | C++ | Python | ratio |
|---|---|---|---|
| shm, 7 runs | 7.98 (6.33-8.80) | 8.46 (6.84-8.73) | 106% |
| udp, 7 runs | 3.32 (2.97-3.66) | 3.33 (1.27-3.52) | 100% |
| shm, 9 runs, later | 6.04 (5.40-7.76) | 6.87 (4.96-8.40) | 114% |
| udp, 9 runs, later | 3.49 (2.87-4.03) | 3.23 (1.97-3.95) | 93% |

Left as it is: Ctrl-C waits for `join`, a collective or `flush` to return, since those cannot be resumed once cut short.

## Cancelling a receive

At first a receive outlived the task that awaited it, so after `asyncio.wait_for` timed out, later messages vanished into it.
Cancelling the receive is easy until it has matched: its sender has then been told of success. The options:

- **Swallow the cancellation and return the message.** It suits `wait_for`, but a busy server loop could then never be cancelled.
- **Let the cancellation through and put the message back.** The task waits until the bytes have landed, copies them, and the
  next matching receive or peek gets them, even one that is posted already. We chose this.

`wait_for` with a timeout of 0 cancels its task before the first step, so the request never saw it. A request is therefore a
coroutine itself, and asyncio throws the cancellation straight into it. A blocking `wait` that timed out had the same trap when its
request was then dropped, and takes the same way out. `tests/python/cancellation.py` cancels at random moments, in mid-message too.

## Exit with daemon threads

During shutdown CPython ends a thread that asks for the GIL with `pthread_exit`. That unwinds through the `noexcept` destructor
that had asked, and the process aborts. Letting it unwind would run destructors of Python objects without the GIL. So the thread is
parked for good, which is what CPython itself does from 3.14 on.
