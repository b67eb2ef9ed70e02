# How to use a kernel UDP socket

**The problem.** An 8-byte message must come within 1.2 times `limits udp-pingpong`, which uses a connected socket and
plain `send` and `recv`. A real provider needs more: any destination, the source's address, the size at which the
kernel merged packets, the time of arrival, batches, and a way to sleep. The first version took all of that at once
(`sendmmsg`, `recvmmsg`), and with the socket in an epoll set that alone measured 1.22 times the floor, before any
protocol. So each was priced.

**Method.** `bench/limits/socket_costs.cpp` at commit 53738aa (removed since), on `netlab up 2 clean` and `wire`, Linux
7.3, a shared 32-core virtual machine. A first attempt ran the variants in turn and took medians. It was useless: every
variant ranged from 3 to 6 µs, as the virtual cores moved nearer and farther. Pinning the threads, and dividing each run
by a run of the floor made just before it, gave quartiles about 1% apart.

## Latency

`socket_costs pingpong`, clean, 41 pairs of 1,000 round trips. The floor was 2.86 µs one way. Every row but the first is
unconnected.

| variant | against the floor |
|---|---|
| connected, `send`, `recv` | 1.00 |
| `sendto`, `recv` | 1.046 |
| the same with `IP_PMTUDISC_WANT` (so IP ids are drawn), or `PROBE`, instead of `DO` | 1.058, 1.055 |
| `sendmsg` | 1.071 |
| `sendmmsg` | 1.076 |
| io_uring `sendmsg` | 1.123 |
| `recvmsg`, with the source and room for control messages | 1.081 |
| the same with time stamps | 1.107 |
| `recvmmsg` for 1, or for 8 | 1.095, 1.133 |
| in an epoll set that nobody waits on | 1.113 |
| `sendmmsg`, `recvmmsg` for 8, stamps | 1.169 |
| the same in an epoll set | 1.223 |

## Bulk

`socket_costs stream`, with a CRC and a copy on each side as in `limits udp-checked`, 11 pairs of 50 ms. The floor was
3.1 GB/s on clean and 1.2 GB/s on wire. Quartiles are about 4% either way on clean, and 1% on wire.

| variant | clean | wire |
|---|---|---|
| unconnected, one staged buffer, 44 packets a burst | 0.99 | 0.99 |
| 88 gathered pieces, no staging copy | 1.03 | 0.96 |
| checksum first, then copy | 0.96 | 0.99 |
| 22 packets a burst | 0.82 | 0.92 |
| 11 packets a burst | 0.71 | 0.82 |
| without `UDP_GRO` | 0.50 | 0.71 |
| `MSG_ZEROCOPY` | 0.82 | 0.52 |
| io_uring `sendmsg` | 0.97 | 0.99 |
| `recvmmsg` for 8, with stamps | 1.00 | 0.99 |
| in an epoll set | 0.97 | 0.94 |
| the receiver sleeps whenever its socket is empty | 0.93 | 0.82 |

## What was chosen

- A lone packet goes by `sendto`, a lone burst by `sendmsg`, and several by `sendmmsg`.
- A caller that has found the socket empty three times running is spinning, and gets `recvmsg`: `recvmmsg` goes on to
  look for a second packet before it returns the first. Otherwise, batches of 8, in 512 KiB.
- Stamps stay, at 2.5% of latency and nothing in bulk. Without them a receiver that computes looks like a congested path.
  They are wall-clock times. The offset to the monotonic clock is read from the two coarse clocks, which is exact; when it
  changes, someone has set the clock, and stamps are withheld until the socket has been empty.
- `IP_PMTUDISC_DO`: never a fragment, and no slower than the other modes.
- No connected sockets for hot peers. They would win 4.6% of latency and 1% of bulk, but one that shares the endpoint's
  port also takes that peer's packets, so each would be another socket to poll, which costs more than that.
- No io_uring and no `MSG_ZEROCOPY`. Zero-copy pages are copied after all when they are delivered on the same machine,
  as in netlab; on a real adapter it may win, and that is not measured.
- For the layers above: sleep with `poll`, not in a standing epoll set; fill bursts; keep a burst's packets the same
  size so that they merge; do not sleep between the bursts of a stream if a core is free.

**A wrong guess.** We expected some socket option to lower the cost per packet on `wire`. None does. In a profile that
cost is spread thinly over segmenting, two veth hops, the bridge, its filter and merging, all on the sender's core. What
a sender can change is how often it pays the fixed costs: the system call, and above all waking the receiver.

## `receive_bytes`

The kernel charges a socket for the block that holds a packet (2,304 bytes for 1,472), and returns up to a quarter of
the buffer late. So the provider declares 48% of what `SO_RCVBUF` reports: 198 KiB with stock limits, 3.8 MiB with
`rmem_max` at 4 MiB. `Contract.BuffersAsManyBytesAsItsLimitsDeclare` fills it with unmerged packets and loses none.
A driver that spends a whole page on each packet would hold about half of that, and so would a flood of tiny packets,
each of which is charged nearly 1 KiB.

## With the whole library on top

`sennit bench` between two netlab hosts, builds taking turns, on a machine that was busy with other work.

**The C library's wrappers.** In a process with threads, `recvmsg` and `sendto` switch thread cancellation on and off
around each call, which showed as 7% of a spinning rank's samples. Calling `syscall` instead took 8-byte latency from
4.22 µs (4.11-4.34) to 4.15 µs (4.09-4.20), in 9 pinned runs each. The floor was 2.89 µs. Of the 1.26 µs between, about
0.4 is the socket's, as priced above, and the rest is spread over the layers with no function standing out. A round trip
is two packets. Link-time optimisation gave about 3% in one noisy trial, and was taken up later ([two-hosts.md](two-hosts.md)).

**Cold memory.** The sender's largest item was the copy from the user's buffer, and a stream from one hot buffer ran half
as fast again. The processor's prefetcher stops at each page's end, and between packets the core is busy with checksums
while memory idles. So both sides now prefetch a page ahead, within the record (`base/prefetch.hpp`). In GB/s, from
`bandwidth --sizes 1M`:

| | none | the source | source and destination |
|---|---|---|---|
| both ranks on one core, MTU 1500: the whole CPU cost (5 runs) | 1.31 (1.24-1.46) | 1.57 (1.54-1.59) | 1.70 (1.65-1.73) |
| clean (11 runs) | 2.35 (1.76-2.44) | 2.39 (1.94-2.88) | 2.47 (2.05-2.80) |
| wire (7 runs) | 0.86 (0.67-0.94) | 0.96 (0.84-1.01) | 0.82 (0.63-0.96) |
| clean, `--hot` (11 runs) | 3.56 (2.67-3.71) | | 3.39 (2.27-3.72) |

Only the first row is clear of the noise. Prefetching one packet ahead instead of one page gave no more. The first try
as a function of its own gave nothing at all, because GCC had dropped the call.
