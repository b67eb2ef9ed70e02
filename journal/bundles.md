# One send for a machine

**The problem.** A send costs the kernel 5 to 15 µs before its first byte. A rank in an all-to-all of 2 hosts x 14 made 24 of them in a step, for its messages and their delivery ACKs, where TCP makes 14.
So it had two thirds of UCX's speed. On bare sockets, sending all that a rank has for a machine to one of its ranks was four to six times as fast as TCP. [The design](../docs/internals/bundles.md) builds that beneath messaging.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who reads a bundle? | One of its receivers. | A socket that all ranks of a machine read has no carrier that computes. But it needs a port, passed descriptors and one more system call in every pass, and an adapter's rings cannot be shared. It was not built. |
| How does a sender learn who shares memory? | Four optional bytes in each ACK frame. They are as fresh and as authentic as the session. | A heartbeat's roster comes too seldom to withdraw an offer. A packet of its own costs a send. |
| When is a turn bundled? | It is built as usual and taken back, so "alone" is known exactly, and the transmitter has not changed. | Deciding first would put envelopes on packets that turn out to be alone. |
| How do packets fit segments? | Whole, and 16 bytes smaller, with padding. | A stream of bytes across segments has no padding, but the carrier must keep a partial packet for each sender. |
| How is a sleeper woken? | It is sent the packet itself, through the kernel. | A doorbell needs another descriptor in every sleep. |
| Whose ring holds a packet? | The receiver's. | A ring of the carrier's needs no reservation, but would overwrite what a slow receiver has not read. |

## What went wrong

- **One late carrier made the network look lossy for good.** A packet that was held for over a millisecond was sent again. That switched both ends to short timers, which the next busy carrier set off. A clean network had 0.07 retransmissions
  a step, and the short path took 5 packets of 18. Now the sender does not count such a loss, and the receiver takes it back when the original comes: no retransmissions, and 18 of 18.
- **Waiting a millisecond longer for a bundle is wrong under loss.** At 1% loss an all-to-all of 1 KB at 3 x 8 took 1,150 µs, against 840 without bundles. Without that wait it takes 695.
- **A rank that had yielded its core did not count as waiting.** With 8 ranks on 4 cores a night took 2.67 s against 2.01, in one run each.
- **Accounts of single endpoints add up.** Each lost its 3% at another time, and four sleeping receivers lost 14 to 17% together. A debt now stops the whole machine's bundles.
- **Bundles slowed the night down.** They took its sends from 37 to 25 a step at 3 x 8, yet it took 0.706 s (0.691-0.732) against 0.646 (0.603-0.666). At 2 x 14 it took 0.677 against 0.688. Two earlier sets were within their ranges.
  Its carriers are busy with bulk, and its chains of fetch, read and write wait for them; that cause was not isolated. An endpoint that has just sent bulk now makes no bundles. The night was not timed again here.

## Keeping an exchange together

Bundles alone gained little, because posts and ACKs still left in many small slices. These are µs for a step of 64-byte sends to all ranks, through Open MPI, in two runs each. Commit ed0289ce has the switches and the counters.

| | 2 x 14 | its sends a step | 3 x 8 | its sends a step |
|---|---|---|---|---|
| no bundles, in an earlier set | 337, 350 | 24 | 367, 378 | 27 |
| bundles | 218, 236 | 6.2 | 206, 222 | 9.6 |
| the estimate of the caller's absence falls quickly | 169, 181 | 2.9 | 177, 179 | 6.1 |
| and ACKs leave once no receive is left | 165, 168 | 3.5 | 173, 178 | 6.9 |
| and ACKs wait up to 50 µs while receives are pending | 127, 147 | 2.1 | 142, 160 | 4.1 |

The trial let every estimate fall quickly, and used one table for all counts of receives. What was kept is narrower: only within a run of posts. Never holding ACKs when the caller leaves was worse (263, 286 and 203, 250), since Open MPI leaves after each batch of completions.

Sennit's own `all_to_all` of 1 KB took 233 and 299 µs through gateways at 3 x 8, and 434 and 479 at 2 x 14. Directly it takes 144 and 156. At 64 bytes the two ways are level. So up to four machines it now goes directly, except over `tcp`, which has no bundles, and [where that was slower](tcp-provider.md#all-to-all).
`exchange` sends directly anyway, and was not timed.

## Results

These are medians and ranges of three alternating runs on an idle AMD machine of 32 cores, in µs for a step, with Open MPI 4. The rival is the faster of UCX and Open MPI's own TCP. Today's versions of both were not run.

    sudo bench/run mpi exchanges -s 2x14 3x8 -r 3 -c sennit-mpi sennit-mpi:SENNIT_BUNDLES=0 sennit-mpirun mpi-tcp mpi-ucx

| | | bundles | without | rival | speed | with buffered sends |
|---|---|---|---|---|---|---|
| 2 x 14 | `MPI_Alltoall`, 64 B | 96 (92-102) | 89 | 81 | 0.84 | 0.77 |
| | 1 KB | 192 (180-195) | 355 | 239 | 1.24 | 1.86 |
| | 8 KB | 597 (580-611) | 719 | 489 | 0.82 | 0.96 |
| | sends to all, 64 B | 138 (134-142) | 333 | 217 | 1.57 | 2.26 |
| | 1 KB | 175 (174-178) | 353 | 249 | 1.42 | 2.02 |
| | 8 KB | 604 (591-612) | 678 | 469 | 0.78 | 0.97 |
| | halo, 64 B | 124 (116-130) | 172 | 263 | 2.11 | 3.17 |
| | 1 KB | 194 (183-201) | 243 | 305 | 1.58 | 2.16 |
| | 8 KB | 540 (500-559) | 528 | 539 | 1.00 | 1.39 |
| 3 x 8 | `MPI_Alltoall`, 64 B | 96 (93-97) | 95 | 79 | 0.82 | 0.80 |
| | 1 KB | 171 (169-197) | 353 | 236 | 1.38 | 1.86 |
| | 8 KB | 530 (519-564) | 658 | 448 | 0.84 | 0.99 |
| | sends to all, 64 B | 144 (137-148) | 319 | 213 | 1.48 | 2.33 |
| | 1 KB | 183 (171-184) | 326 | 242 | 1.32 | 1.94 |
| | 8 KB | 540 (487-556) | 565 | 472 | 0.87 | 1.07 |
| | halo, 64 B | 136 (130-156) | 244 | 262 | 1.92 | 3.07 |
| | 1 KB | 206 (182-213) | 333 | 315 | 1.53 | 2.09 |
| | 8 KB | 560 (538-591) | 677 | 547 | 0.98 | 1.21 |

| other cases | bundles | without |
|---|---|---|
| sends of 1 KB at 3 x 8, with up to 200 µs of computing in a step (UCX: 382) | 361 (351-365) | 549 (533-574) |
| the same without computing, at 0.01% loss | 369 (353-382) | 641 (636-655) |
| at 1% loss | 507 (505-551) | 901 (790-911) |
| on `clean` over `direct`, at 2 x 7 | **306** (288-320) | 205 (185-327) |
| a barrier at 2 x 2, whose packets go alone (five runs) | 14.6 (14.4-14.9) | 14.3 (13.4-14.6) |

Over `direct` another thread pays for the sends, and bundles seem to lose. That was not followed up.

## Turns of 12 to 48 KB

A halo often has several messages for one peer. A single turn of over 12 KB used to make all bundles rest, so that the smaller turns and every delivery ACK went alone: 17 sends in a step of 8 KB at 3 x 8.
These are gains in per cent by [switches within a run](clean-network.md#method), with standard errors of 1 to 2.5 (fd1d9022 and c359e729). Two figures are for 3 x 8 and 2 x 14.

| | halo, 4 KB | halo, 8 KB | sends to all, 18 KB | night, 3 x 8 |
|---|---|---|---|---|
| **Bundles rest only after a turn of over 48 KB** (kept) | -0.2; +19.5 | +14.8; -0.5 | +1.1; -1.5 | +0.1 |
| Turns of up to 20 KB are bundled | -1.1; -2.3 | +9.2; -2.5 | -10.8; -19.9 | +0.7 |
| Turns of up to 34 KB | | +23.4; -12.6 | | |
| Delivery ACKs are bundled even during the rest | | +6.2; +1.5 | | |
| The ACKs of direct turns wait for each other too | | +10.5; +5.5 | | |

The first changed nothing beyond its error at 1% loss, with up to 300 µs of computing in a step, or for `phases`. The last cost the night at 4 x 2 1.9 ± 0.9.

## Why not twice as fast

- **Sends to all, 64 B at 2 x 14,** would have to take 108 µs. With buffered sends they take 96, in one send, so most of that is the work and the waiting for 54 operations. Completing on delivery adds 42: a second send, its carrier, and a second wait for the slowest rank.
- **`MPI_Alltoall` of 64 B** appears to use Bruck's algorithm, whose five rounds have one message each, so there is nothing to bundle. The rival takes 80 µs that way, which is less than posting 54 operations takes. Forcing the direct algorithm was slower. It now goes [in two stages](mpi-all-to-all.md).
- **At 8 KB** a rank moves 220 KB each way. A bundled byte is copied four more times, twice between cores, which probably costs most of what the saved sends did. No copy was timed.
