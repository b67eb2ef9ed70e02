# One sender with heavy loss slows all who send to the same process

**Fixed in the simulator.** On overloaded cores, with 30% loss for one worker, `sennit chaos` found 11 to 40 s without a success, also between workers that lose nothing. Nothing fails, and data keeps moving.
**Found by** [a review](review-record-and-stall.md). It is no regression against 962aafe.

**Cause.** A receiver has one congestion window, and one estimate of random loss, for all its senders. Among the others' packets, one sender's 30% left that estimate under 2%.
So its losses looked like a full queue, and cut the window to its least, 9 KB, again and again. That costs little while a round trip takes 50 µs.
Where processes wait 15 to 30 ms for a core, it left a receiver 0.5 MB a second. One message of 21 MB took 45 s, and other operations can wait behind such a one. A long path has the same effect.

**Attempt.** Each sender got an estimate of its own, which judged its losses while it was above 2% and above the common one. These are simulated seconds for 24 MiB from a sound sender, in four seeds:

| | beside a sound sender | beside 30% loss | with the attempt |
|---|---|---|---|
| round trip of 1 ms | 0.06 | 0.29 to 0.37 | 0.11 to 0.25 |
| round trip of 10 ms | 0.42 | 4.1 to 4.5 | 2.4 to 3.2 |
| waits for a core of up to 10 ms | 0.4 to 0.8 | 3.4 to 5.0 | 0.6 to 1.9 |
| of up to 30 ms | 1.6 to 2.3 | 12.0 to 15.5 | 4.0 to 11.6 |

On real processes the stalls stayed: the longest were 15 and 35 s, against 21 and 38 s without it. An estimate learns only from packets that met no queue, and on busy cores most seem to have met one.
It would also change how every incast judges its losses, so it was not kept.

**Fix.** A sender is compared with the machine's others over the same period, whether or not its packets met a queue. If it has four times as many gaps, it gets a congestion control of its own.
[pacing.md](../pacing.md#one-lossy-sender) has the rest. The run on real, overloaded cores has not been repeated.

**Test.** The scenario `lossy_sender_slows_the_others` runs the simulation with a round trip of 10 ms. The review's page has the command for real processes.
