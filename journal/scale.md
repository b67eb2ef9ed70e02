# What real processes showed at scale

The simulator had passed all three scenarios. The first real runs found four faults. Figures for the result are in
[docs/scale.md](../docs/scale.md).

## A hub of 8,000 drowned in probes

`bench/run scale peers` at f5d70be had not finished after 140 s. The switch carried 800,000 packets a second, of 85 bytes on
average, and the hub's socket had dropped 50 million.

**Requests were never answered in time.** A sender that waits for a grant probes until it knows that its request arrived.
Each probe counted as a new request, and the hub's answers waited behind thousands of packets, so every answer was to
an old one. Now an answer to any copy will do. I took that for the whole fault. It was not: the storm fell to a
twentieth, but live peers were given up, even in the round of 8-byte messages, which need no grant.

**Sending starved reading.** The kernel's counters showed the hub sending 50,000 packets a second and reading 10,000. Each
turn of the loop read at most 8 packets, and then ran 64 timers and served 48 links: probes for answers that lay unread.
Now, while packets have waited over 2 ms, a turn reads up to 512 first. Neither number was swept.

| `sennit bench peers --endpoints 250`, 33 hosts on `wire` | |
|---|---|
| neither change | no end in 140 s |
| any copy's answer | live peers given up, in each of three runs; two also had timers that allow for busy peers |
| and reading first (69b4044) | rounds of 0.7, 1.7 and 2.9 s; nobody given up |

What is left: a quarter to two fifths of the packets in the 8-byte round are still repeats.

## Machines that do not answer ARP stopped all sending

The kernel holds such packets for 3 s, and charges them to the sending socket. A stock buffer is full after 512 hellos. In
`tests/faults/unresolved_test.cpp` (400 absent hosts, ARP's patience raised so that a stall becomes a failure) the one
healthy peer was given up, on `udp` and `direct` alike.

| considered | |
|---|---|
| A larger buffer | Needs root, and only moves the limit. |
| Send less to silent peers | The first packet to each is enough, when there are thousands. |
| A second socket for peers that are suspect | The provider would need to be told who is, and an idle peer whose ARP entry has expired is not. |
| A fresh socket whenever the buffer is full | Gives up the push-back from a busy adapter. |
| **Leave a full buffer alone, and move on if nothing drains for 6 ms** | Built (cfc1027). Costs nothing until a send is refused. |

The new socket shares the port, and is connected to nowhere so that it receives nothing. My first version opened it
before closing its predecessor, which then refused to share: it worked once. Healthy peers still lose 6 ms for each
buffer that clogs. netlab's adapters never queue, so the other branch, a buffer that does drain, has not been timed.

## A receiver of 100 local senders had 62 MiB resident

Each sender lent it 16 blocks of 32 KiB, and a page that a reader has touched counts against it. Unmapping them would have
improved the figure and saved no memory. Instead a reader with over 32 sessions says so, and is lent two blocks by each.

| `sennit run -n 101 -- sennit bench flood --pause 1` | a million of 4 KB | 1,000 of 8 MiB |
|---|---|---|
| before | 63.3 MiB, 1.8 GB/s | 60.3 MiB, 2.0 GB/s |
| 5a0cf5c, two runs | 26.4 and 27.1 MiB, 2.2 and 2.0 GB/s | 16.6 MiB, 2.0 and 2.1 GB/s |

It bounds what is lent at once, not what is ever touched: a sender with many readers passes all of its 2 MiB round. And a
lone bulk transfer to a rank with over 32 local sessions now has a shorter pipeline, which was not measured.

## The incast depends on the receiver's core

999 senders of 64 KB and of 256 KB, in consecutive runs at a load of 170: 59% and 87% of the link, and 91% and 94% with
only the receiver's host under `chrt -f 1`. So a thousand late senders cost little, and one late receiver costs much.
That is the price of grants from user space, and it is not fixed.

## Two errors of the benchmark's own

It counted a `restarted` event as a false death, when a new endpoint had merely drawn a closed one's port. And it showed
an idle hub using 0.2% of a core, because the ranks that waited for its signal were probing it; with wildcard receives
there it is 0.013%.
