# Stock kernels

## Small socket buffers

**The problem.** An independent study of 9eaccee6, made by a model, found that with buffers of 208 KB the night took 1.3 to 1.5 times as long, and a gather of 160 KB 3.5 times. A receiver can grant only what its
socket holds while it waits for its core. An earlier trial had shown that 16 sockets on one port hold 16 times as much.

| how arrivals are dealt out | verdict |
|---|---|
| By sender. | Not built. Order is kept, but one sender still has only one socket, and grants would need an account for each. |
| At random, with one arrival of each socket read ahead. | Not built. What is read ahead is hidden from the wait descriptor and from lanes. |
| **At random, and the reader peeks at the timestamps.** | Chosen. The reader holds nothing, and no layer above the provider changes. |
| The same, but small packets all go to one socket that is polled directly. | Not built. It should win the latency back, but a hub's storm of requests would again have only one socket. |
| **The same, but small packets go by a hash of their sender, and the reader also polls the socket of the peer that it last sent to.** | Added later: see below. |

Only half of the room is declared, since chance fills one socket early. A socket holds six merged bursts, and a full window is then about 1.2 bursts for each.

The sockets must keep `SO_REUSEPORT`, so the same user's could bind beside them. The address's lock keeps other endpoints off, and a witness now tests that lock before it tries a port. Its proof of an exit
was never the `bind`, but a packet that arrives. ICMP messages go to any socket of the group, so all their error queues are read.

These are medians of runs in turns, with ranges, on three cores of a very busy Zen 5, without LTO, and with `libstock_buffers.so` preloaded. **The noise is as large as the goal of 10%.** Each row is one series.

| | large buffer | one small socket | 16 spares | 32 spares |
|---|---|---|---|---|
| night, 4 x 2, 7 runs, s | 0.90 (0.78 to 1.14) | 1.04 (0.81 to 1.16) | 0.89 (0.80 to 1.09) | |
| night, 4 x 12, 3 runs, s | 1.28 (1.26 to 1.59) | 1.91 (1.53 to 2.26) | 1.51 (1.40 to 1.60) | |
| the same, 7 runs | 1.27 (1.17 to 1.45) | | 1.39 (1.27 to 1.54) | 1.36 (1.28 to 1.64) |
| gather of 160 KB from 128, 15 rounds, ms | 47 (24 to 101) | 141 (120 to 227) | 55 (43 to 187) | |
| the same, 32 rounds | 66 (26 to 164) | | 61 (49 to 175) | 47 (28 to 81) |
| the root's processor time in those, µs for each sender | 388 | | 592 | 506 |
| latency of 8 bytes, 3 runs, µs | 10.6 (8.9 to 10.9) | | **13.0 (12.4 to 13.7)** | |

With 32 spares a surviving rank had 230 descriptors, for no gain that stood out from the noise, so there are 16.
We had expected the peeks to be the cost. In a profile of the night they were too small to see. The calls of `epoll` took 2% and the kernel's choice of a socket 1%, and the smaller window needed more grants.
In 4 of 19 nights of 48 ranks with spares, the kernel dropped one arrival.

### The latency

A bare ping-pong of two threads showed where the cost is. These are medians of half a round trip in µs, in turns within one run. Three more runs had the same differences.

| one socket | 16 at random, by `epoll` | one of 16, by `epoll` | that one, read directly | `epoll`, and then that one directly |
|---|---|---|---|---|
| 5.58 | 7.06 | 6.75 | 5.68 | 5.81 |

A packet is in its socket about 1 µs before `epoll` reports it. So the reader now does the last. Switching the kernel's program between two modes takes 14 µs, and would have needed a rule for when, so it was not built.
A reader that loses its core between the two calls may read a small packet before an earlier burst. So it guesses only after eight small packets in a row.

In 15 turns, `sennit bench latency --sizes 8` had medians of 5.3 µs with a large buffer, 6.6 with spares before, and 6.1 now. **So only 40% of the cost is gone.** The rest was not traced.

The night at 4 x 2 then took 0.377 s (0.313 to 0.465) against 0.330 (0.258 to 0.402) in nine turns, and 0.243 against 0.186 in five. At 4 x 12 it took 2.37 against 2.38, and the gather of 160 KB was level too.
The machine was as busy as before, so the goal of 10% is still not shown for small jobs.

## The table of neighbours

This is worked out from the kernel's rules, and **was not tried**: the table belongs to the whole machine, and no namespace can make it smaller.

The table holds `gc_thresh3` entries, 1,024 by default, for all interfaces together. When it is full, a new entry is made only if an old one can go, and none can that has changed in the last 5 s. Otherwise
the send fails with `ENOBUFS`, and the other machine's ARP requests go unanswered too.

| machines in one subnet | what follows |
|---|---|
| under about 1,000 | Nothing. |
| 1,024 | The job's 1,023 neighbours fit, with one entry to spare. Each further gateway or server that is in use keeps one machine out, for up to 5 s at a time. |
| more | A step of the night draws over 500 random peers on each machine, so all entries are in use. Whichever machines come last are shut out for up to 5 s, again and again. |

A refused send holds the endpoint's others up for 250 ms in every 5 s, and a detour may carry the shut-out pair. But two such spells in a row exceed the peer timeout, and no unprivileged process can
pin an entry or choose a route. So `join` refuses a job whose other machines alone exceed the table, and names the setting. We refuse nothing smaller, since any margin for other traffic would be a guess.
The price is that a larger job with very sparse traffic, which might have run, is refused too. MPI and NCCL jobs, machines that join later, and ranks in containers are not checked.
