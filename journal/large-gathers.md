# Large gathers

**The problem.** An independent study of 9eaccee6, made by a model, found two faults in a gather whose root posts 32 receives at a time. Above 32,768 senders, each receive from any peer asked every held sender:
92,132 match requests for 36,000 ranks, 17 million for 48,000, and by extrapolation 80 million for 65,536. And a root of 255 senders of 160 KB read 1.6 to 1.7 times the bytes that were sent.

## One header for each sender

A held sender cost the receiver 520 bytes, and a kept header costs 128. So a sender's first header is now kept even beyond the budget. With a budget of 0 none is, which the tests of backpressure need.
`sennit sim gather --ranks 65536 --per-host 64 --size 64 --steps 1 --any-source` then sends no match request, and takes 0.31 s.

Senders with several early messages are still held. Receives that take any tag stay linear, because the queue runs dry only after every sender's header has been used. But each held sender was then asked about
64 receives at once, which would take 200 MB at 65,536. Rounds now share 65,536 requests, and a held sender's places take 100 bytes, where they took 390.

**What remains.** A receive from any peer for one particular held tag still asks every held sender.

| option, none built | why not |
|---|---|
| Ask 64 senders at a time. | One paused machine would keep every other sender's message from its receive. |
| Keep a summary of each sender's held tags. | It saves the packets, but each receive still walks all held senders. An index would grow with the messages. |
| Keep four headers for each sender. | It only moves the edge, and a flooded hub would pass 64 MiB. |

## Payload only where it can be kept

The eager part of up to 256 KB was granted like any bytes, dropped for lack of room, and fetched again. The advice to send only headers came too late for a sender's only message.

| option | verdict |
|---|---|
| Put the header into the packet that asks for a grant. | Not built. Requests grow by 33 bytes, and 999 of them already fill a shallow queue. A dormant session may carry no header either. |
| Decide when the request arrives, by the sum of all backlogs. | Not built. An incast whose receives are all posted would pay two packets more for each sender. |
| **When room is short, make the first grant cover only a header.** | Chosen. It costs nothing while the application keeps up. |

Three things go with it. A control message tells the sender to skip the rest. The receiver forgets that sender's request, or its unused grants would block the window until a delayed ACK came. And pre-granted
credit shrinks with the room. Once room is short only matched payload is granted at all, so matched messages got no rank of their own in the queue.

## A baseline that a neighbour had spoilt

The first version made one case five times slower, and both versions were far from the link's time. We suspected that the storm of lost first packets cut the pacer's window. It did, but the window then never grew again.
In an incast, a path's least round trip is presumed to be the endpoint's least to anybody. That included processes of the same machine, at 1 µs, so every packet from elsewhere seemed to have met a queue.
Now only other machines count. Real jobs meet this where neighbours use UDP, as the simulator's always do. **A machine that is much nearer than the others can still do the same,** and the simulator has no such topology.

`sennit sim gather --any-source --per-host 64`, with two steps and one run each. The cells give the time in ms, and all bytes that all ranks read for each byte of payload. Headers and tickets count, and make up 1.05 at 160 KB.

| | before | headers first | and the baseline and pre-grants |
|---|---|---|---|
| `--ranks 256` | 100, 1.67 | 64, 1.05 | 59, 1.05 |
| the same with `--round-trip-us 1000` | 2,219, 1.57 | 1,806, 1.08 | 146, 1.05 |
| and with `--gbit 100 --socket 8M` | 758, 1.58 | 491, 1.07 | 50, 1.06 |
| `--ranks 256 --loss 1` | 124, 1.64 | 184, 1.08 | 59, 1.06 |
| `--ranks 2048 --size 16K` | 1,116, 2.02 | 5,787, 1.51 | 97, 1.16 |
| `--ranks 4096 --size 4K` | 95, 1.98 | 83, 1.80 | 62, 1.44 |

The middle column had a defect, by which payload could be granted before the header had come. With real processes (`hub-cost --bytes 163840`, 256 senders on four netlab hosts) the root read 1.55 to 1.67 times the bytes in five rounds,
and now 1.06 and 1.08. With 128 senders, one round of six read 1.18. The likely cause is credit that was pre-granted while there was room.

**A message of one packet still travels twice** if it finds no room, since it needs no grant. Keeping one for each of 65,536 senders would take up to 100 MB.

## What else grows

All with `--per-host 64`, after the first change above and before the others.

| scenario | 16,384 | 65,536 |
|---|---|---|
| `peers --size 488`: time; the hub's memory | 25 ms; 16.6 MiB | 102 ms; 44.8 MiB |
| `peers`, 4 KB | 133 ms; 26.8 MiB | 507 ms; 46.1 MiB |
| `night --steps 1 --step-bytes 20000` | 52 ms | out of the simulator's memory |
| `recovery --single-packets` | 151 ms | not finished in four minutes |
| `large-checkpoint --size 1K`: a restore | 4.7 ms | stopped, for its memory |
| `join` | 83 ms | 290 ms |
| `hub --sending`: packets after a pause | 0.87 million | 3.4 million |
| `incast --size 488 --first-contact` | 75 ms | **661 ms** |
| `gather --size 488 --steps 1 --any-source --round-trip-us 1000` | 239 ms | **2,283 ms** |

The incast's first packets overflow the switch's queue of 128 KB together, and again when they are repeated. The gather's root pulls 53,000 dropped messages, 32 in each round trip, where at 16,384 most fit its 6 MB.
`collectives` and `flood` with its default ten million messages did not finish in four minutes at 16,384, nor within 38 GB or that time at 65,536. `all-to-all` is quadratic by nature, and was not run.

With all of the changes, a hub to which 65,536 senders each offer four early messages of 64 bytes (`flood --messages 262144 --hold-ms 1000`) keeps 55 MiB while they wait. **Its pools have grown to 76 MiB once it has received them,** against a goal of 64.
