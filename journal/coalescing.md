# One rule for what may be held back

**The problem.** Three predictors and a dozen constants decided what could wait to share a packet ([below](#the-earlier-design-three-predictors),
[fewer-sends.md](fewer-sends.md)). All were fitted to the night. On a job with another rhythm (`--pattern phases`) we had 0.70 of the
best rival's speed. One cause: any absence under 200 µs counted as a prompt return, so a rank that computed for 150 µs kept its peers
waiting for their delivery ACKs every time, and never learned.

**The options.**

| | |
|---|---|
| Hold nothing when the caller leaves | It needs no guess at all. But the night then sends 1.69 packets an operation, not 0.69, and on a loaded machine was a third slower. |
| Hold always, and let the progress thread take over after 50 or 60 µs | Twice as slow on both patterns, on a loaded machine. Each hand-over stalls the caller. |
| Let an idle sender wake its peer's progress thread with a second packet | Not built. The wake-up takes about as long as the computing that it would overlap. |
| Estimate each absence, and compare it with what holding saves | Chosen. |

So one guess remains, since no cheap timer exists that could release what is held. It is a single estimator, and the rule that
uses it has two constants, which are both costs of the kernel.

**What tells places in a program apart** is the number of receives pending, with the number of posts since the last poll, or else with
the number of sends pending.

**The mean was the wrong statistic.** At first we compared the mean absence with the saving. A place that is followed by computing one time in
seven still had a mean of 27 µs, and was held. But with eight ranks in lock step, somebody then loses in nearly every step. We counted holds that
outlasted 60 µs, in 200 steps of `phases` at 4 x 2:

| | posts held too long | ACKs held too long |
|---|---|---|
| mean; counts rounded to powers of two | 437 | 90 |
| mean; exact counts, modulo 8 | 94 | 45 |
| an average that rises by a half and decays by a sixteenth | 25 | 9 |
| the same, decaying by an eighth (chosen) | 35 | 12 |

The slower decay cost the night 7% more packets. Leaving the bytes of held posts out of the saving cost it 3% more.

**More patience lost.** With the first estimator, on an idle machine, seconds for 300 steps at 4 x 2 and 200 at 3 x 8:

| | night, 4 x 2 | night, 3 x 8 | phases, 4 x 2 | phases, 3 x 8 |
|---|---|---|---|---|
| the three predictors | 0.358 | 0.483 | 0.580 | 0.515 |
| the rule, at 10 µs a send | 0.361 | 0.489 | 0.552 | 0.440 |
| at 20 µs | 0.367 | 0.484 | 0.595 | 0.484 |
| ACKs may wait 80 µs more while packets arrive | 0.377 | 0.509 | 0.613 | 0.508 |
| bulk is not drained before a long absence | 0.371 | | 0.545 | |
| `tcp;ofi_rxm` | 0.473 | 0.625 | 0.473 | 0.428 |

Medians of 3 or 4 runs, whose ranges are about 5% either way. The trials were switches in a scratch build, which was not kept.

**Two more ideas that lost.** Sending all bulk before a long absence gained `phases` nothing. With the final estimator it went with a night
that was 8% slower at 4 x 2, probably because nothing is read meanwhile and the ticket that starts a task lies unread; it was removed.
Handing over to the progress thread at once, whenever the estimate was 120 µs or more, took `phases` from 0.545 s to 0.693 at 4 x 2, and
from 0.420 to 0.990 at 3 x 8. So a peer that computes for 200 µs still answers nothing meanwhile. What has changed is that it answers
everything before it goes.

## As landed

From `59d73b5` to `4224a3f`, in turn on an idle AMD machine: `bench/run compare -c sennit:build=OLD sennit ofi-rxm ofi-net`. Seconds.

| | before | after | baseline |
|---|---|---|---|
| night, `clean`, 4 x 2 (7 runs of 500 steps) | 0.560 (0.536-0.570) | 0.581 (0.527-0.616) | 0.743, `tcp;ofi_rxm` |
| the same, 3 x 8 (3 runs) | 1.22 (1.03-1.26) | 1.05 (1.03-1.13) | 1.38 |
| night, `lossy`, 4 x 2 (3 of 150) | 0.438 (0.430-0.445) | 0.462 (0.452-0.474) | 2.86 |
| night, `wire`, 4 x 2 | 0.364 (0.355-0.398) | 0.361 (0.351-0.371) | |
| `phases`, `clean`, 4 x 2 (3 of 200) | 0.383 (0.383-0.388) | 0.321 (0.314-0.338) | 0.275, `net` |
| the same, 3 x 8 | 0.465 (0.459-0.471) | 0.385 (0.375-0.387) | 0.321 |

So the other rhythm takes a sixth less time and still loses. The night at 4 x 2 sends 6% more packets, and was 4 to 5% slower in this
run, with a 99th-percentile step of 2.06 ms for 1.77. The likely cause is that one long absence stops the holding at that place for a
dozen steps. A stream of 4 KiB messages fell from 0.668 (0.454-0.699) to 0.545 (0.494-0.572) million a second; sending a burst as soon as
it is full, as the old rules did, is the first thing to try.

## The earlier design: three predictors

The rule above replaced rules 1 to 3 of this design, and rule 4 was removed later. A *receipt* is a delivery ACK.

**The problem.** A packet costs the sender 4 to 6 µs of kernel time and the receiver 2, whatever it carries. In a step of
the night a rank made 47 sends, of which 25 were small: receipts, and the ends of messages. P1 makes it worse than for the
rivals, since every message needs a receipt. But a lone message must never wait, and what is held when the application goes
off to compute waits for the progress thread.

**What was held back.**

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
