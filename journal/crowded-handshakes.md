# A crowd of handshakes

## The problem

A first all-to-all among 256 ranks of one machine [gave up a live rank](thousand-machines.md#what-is-still-wrong). It opens 32,640 sessions over shared memory at once.
An attempt had one peer timeout, and a second from the peer's first answer. I logged the history of every attempt that was given up, and found two causes.

- **An ordinary user's descriptors.** The kernel lets all of a user's processes have only as many under way as one may have open, which is 1,024 by default. An offer carries three. So the client held its offer back, the server evicted it after a second, and it went to the back of its own queue.
  The peer had answered at once every time. That did not count, because an answer was only noted when the offer had left.
- **Too little of a core.** As root on one core, each step of a handshake took up to 9 s, and some attempts waited 10 s for a connection. The peers were not [starved](starved-processes.md) in the sense of that check, presumably because their threads slept now and then.

In both the handshakes simply take longer than the timeout, and most of the wait is not the peer's doing.

## The options

| option | verdict |
|---|---|
| More connections, or no evictions. | Both had been tried, and neither mended it. |
| Count every answer as a proof. | A peer that turns every offer down would be waited for without end. It does nothing for an attempt that has not had its turn. |
| A message that says "later". | It could cross the offer, and would then fail its signature. It too needs a turn. |
| Excuse every peer that uses processor time. | One that is stuck, or in another epoch, would not be reported within 10 s. |
| **That, but only while slow handshakes are succeeding.** | Chosen, and the only one that was built. |

A handshake is slow if it has taken the second after which a connection can be evicted. A paused or frozen peer uses no processor time, and is reported as before. If nothing succeeds any more, as when paused processes hold all descriptors, the waits end a timeout later.
**The price:** a peer that runs but never lets us in is reported a timeout after the last slow handshake with another peer, which can be later than 10 s.

## A thread that hid another

In the first night of 65,536 ranks, some ranks gave a neighbour up over shared memory on machines that lost up to two thirds of their cores to other guests. That was not reproduced: a surviving night of 256 ranks on one core gave nobody up, nor with 20 busy loops beside it. With 100 it had not finished after 75 s.
Reading found one gap. The check for starvation looked only at the first runnable thread, so a program's thread that kept waking hid a library thread that never got the core. It now stays with a thread whose spell lasts, and otherwise takes them in turn. Whether that was the cause is not known.

## Results

These are runs of `sennit night --pattern all-to-all --steps 2` with 256 ranks on a busy Xeon, without link-time optimisation. The ordinary user has a limit of 1,024 files.

| | before | after |
|---|---|---|
| an ordinary user, two cores | 2 of 2 failed | 4 of 4 passed, in 23 to 26 s |
| an ordinary user, one core | not run | 1 of 1 passed, in 54 s |
| root, two cores | 1 of 1 passed, in 16 s | not run |
| root, one core | 1 of 1 failed | 1 of 1 passed, in 35 s |

The handshakes are no faster than they were. The test is `Session.WhileSlowHandshakesSucceedAPeerThatRunsIsWaitedForAndAPausedOneIsNot`.
