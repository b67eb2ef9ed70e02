# What may wait for company

[coalescing.md](coalescing.md) has since replaced rules 1 to 3.

**The problem.** A packet costs the sender 4 to 6 µs of kernel time and the receiver 2, whatever it carries. In a step of
the night a rank made 47 sends, of which 25 were small: receipts, and the ends of messages. P1 makes it worse than for the
rivals, since every message needs a receipt. But a lone message must never wait, and what is held when the application goes
off to compute waits for the helper thread.

**What holds now.**

1. *A receipt, if this peer's last two messages each drew an immediate reply.* It rides on the reply, so ping-pong is one
   packet each way (`Packing`).
2. *The second and later small posts to one peer in a run* (`Packing`).
3. *Everything posted after bulk in a run, and receipts while bulk is flowing,* for as long as the caller has kept coming
   straight back. When it does not, we stop for 20 times as long as it stayed away (`Tempo`).
4. *Acknowledgements and grants, while packets are queueing for us,* for as long as they have queued.

With 3, sends fell from 47 to 21 a step. On a quiet machine, `bench/run compare -s 4x2 8x3`, medians of 3 to 5, in seconds:

| | clean, 4x2 | wire, 4x2 | wire, 8x3 |
|---|---|---|---|
| neither part of 3 | 0.718 | 1.12 | 1.80 |
| posts only | 0.695 | 0.973 | 1.44 |
| receipts only | 0.682 | 0.983 | 1.79 |
| both | 0.677 | 0.970 | 1.63 |

**A wrong guess.** At first 3 held every post but the first of a run. That halved the system calls and gained nothing on
`clean` at 8 x 3. The timeline showed ranks starting each step 300 µs apart: the all-reduce's broadcast sends to several
children and then computes, and each level of the tree waited out that computing. The bet was never lost, because the caller
was back within 200 µs, yet it cost on the critical path. Now only bulk starts a wait. The table is from before that mend.
Since then a caller's habit may start one too: see [fewer-sends.md](fewer-sends.md).

**4** came from the gather at 8 x 3 on `wire`, where rank 0 spent a third of its time acknowledging each arrival behind a
gap. The 99th-percentile step fell from 17.0 ms to 12.3, and the wall from 0.97 s to 0.84 (3 runs each). Later it gained nothing, and [was removed](rate-contract.md#mechanisms-that-went-and-the-count-of-constants).

**Room for the control block.** A device with little room could be filled with repairs turn after turn, so that the peer never heard
from us. At first a link remembered that and sent its control block first in the next turn (c5caf24). Now the outbox keeps 512 bytes
behind each burst, so a turn that sent anything can always end with one. The simulated night and incast did not change. 40,000 seeds
pass without either mend, so only `tests/reliable/outbox_test.cpp` holds the room.
