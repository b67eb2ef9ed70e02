# Progress: the lock, the polling and the waiting

[docs/internals/architecture.md](../docs/internals/architecture.md#progress-and-threads) says how it works. All figures are from a 32-core virtual machine that other
work kept at a load of 40 to 230, with the variants run alternately. Each variant is a one-line change, named below.
Trust the differences and the best runs, not the levels.

What things cost there: reading the clock 23 ns, the coarse clock 5 ns, an uncontended mutex 20 ns, an empty
`epoll_wait` 135 ns, a sleep and its wake-up 25 µs of CPU. The aim for a small message over shared memory is about
65 ns on each side, so one mutex and one clock reading in each call would be most of it.

## The fast path

| variant | `micro-endpoint`, window 64: best of 5 | `sennit bench latency --sizes 8`: median of 7 (range) | `bench rate --sizes 8` |
|---|---|---|---|
| as built | 261 ns | 0.56 µs (0.53 to 0.87) | 4.6 M/s (3.3 to 4.7) |
| always the mutex (`can_bias_` false) | 301 ns | 0.77 µs (0.56 to 0.96) | 4.2 M/s (2.8 to 4.3) |
| a fresh clock at each post (`recent_time`) | 300 ns | 0.60 µs (0.54 to 0.95) | 3.8 M/s (3.4 to 4.3) |
| the quiet socket polled in each pass (`full_pass`) | 282 ns | 1.52 µs (1.21 to 1.94) | 3.7 M/s (3.2 to 4.2) |

Polling the quiet socket less often is by far the largest gain. The biased lock and the cached clock save about 40 ns a
message each. The guess that the mutex would hurt much more between two cores, by waiting for the ring's stores, is not
borne out by these figures.

A cached time has a trap: a process that is stopped between two calls would start a peer's deadline in the past. So
the cache is checked against the coarse clock, which bounds the error by one tick.

A profile showed stalls where a `Gather` was copied just after it was built. Passing it by reference took the best run
from 235 to 222 ns, and made no difference that could be told from noise between two processes. A like stall remains
where a completion is copied into its queue: 8% of the benchmark.

## Sleeping on descriptors

The first design kept every descriptor in one `epoll` set. A socket pays for that with every packet, 0.2 µs a hop
(kernel-udp.md), so it was dropped before it ran. Sleepers now `ppoll` the few awake transports, and only dozing ones are
in a set. The price: a thread in `ppoll` keeps a closed socket's port bound, so closing first calls the sleepers back.
With 1,000 idle endpoints in the domain, `micro-endpoint` takes 260 ns at best, against 261 with none.

An idle process with contacted peers uses 0.005 to 0.011% of a core outside the library. In a wait of one second it
uses up to 0.26%, which is what is left of the spin: 23 ms in all after the last traffic, and then none (`test_fabric --gtest_filter='Footprint.*'`).

## A thread that waits for long

At first the thread that began to wait first drove for all, and any other thread's call woke it, since that call may
undo its preparations for sleep. One thread asleep in `next_event` then made another's messages seven times slower
(`Threads.OneThatWaitsLong…`: 530 ms against 80), and the rendezvous's thread did the same to rank 0. Letting every
disturbed waiter stand by would leave threads that take turns waiting a millisecond for the progress thread. So only one that
has waited 10 ms does.

## Many threads that wait

Every unlock asked every sleeping thread's predicate. And a thread that had waited for long stayed the leader for as long as another's traffic kept it
from sleeping, so each of that other's messages cost a wake-up. An exchange of 8 bytes over shared memory took 1.2 µs alone, 40 beside 32 threads blocked in
`Request::wait`, and 154 beside 320. Now requests, queues, counters, events and coroutines each have a wait queue, and a leader of 10 ms makes way for a
newer waiter. In one run the same exchange took 1.0, 2.4 and 2.4 µs. Threads in `flush` or `close` name no object, and are still asked at every unlock.

## Never yield in a lock

With 32 ranks on 2 cores the night made 100,000 to 1,700,000 calls of `sched_yield`. The guess was the waiters' offers
of their core. But a build that made no offers still had over 100,000: they were the lock's. A rank that loses its core
for a millisecond looks absent; its progress thread came for the lock; and each then yielded to the other in a loop, which this
scheduler is free to ignore. Now they sleep on a futex, and the progress thread stays away while the lock is held.

`taskset -c 28,29 sennit run -n N -- sennit night`, three runs each:

| | 2 ranks, CPU s/GB | 32 ranks, CPU s/GB | 2 ranks over UDP beside two busy loops, seconds |
|---|---|---|---|
| yielding (b3d52fb) | 0.39, 0.41, 0.33 | 1.47, 2.07, 1.55 | 1.03, 0.39, 0.36 |
| sleeping | 0.39, 0.39, 0.33 | 1.65, 1.57, 1.51 | 0.57, 0.23, 0.24 |
| sleeping, and crowding read from `schedstat` | 0.38, 0.42, 0.39 | 1.29, 1.19, 1.25 | 0.57, 0.21, 0.22 |

The last row is a trial that was not kept: in place of offering the core, it read the thread's time on the run queue
every 10 ms and slept at once while that was over a quarter of its running time. None of the three meets the aim of
twice the 2-rank cost. Much of the rest is not waiting: 32 ranks' buffers do not fit the cache, so even filling and
checking them is dearer.
