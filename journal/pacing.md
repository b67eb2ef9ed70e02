# One pacer of grants for each machine

**The problem.** Every receiving process had a window of its own, of at least six packets. With 128 ranks behind one port, or 64 machines behind one link, those windows overfilled the queue,
and 30% of packets were dropped. The window also ended at the socket's buffer, which left a user without root 8% of a link at 1 ms. Grants left in bursts that a shallow queue on a long path could not take,
and a policer's drops were taken for random loss.

Unless it says otherwise, a figure is one simulated run, as goodput and drops in per cent. The tag `pacing-trial` has a switch for each choice below. These cases were used for tuning:

| name | `sennit sim ...` | before |
|---|---|---|
| dense | `incast --senders 1024 --receivers 128 --per-host 128 --size 256k --gbit 25 --queue 256K` | 84, 30 |
| strangers | the same with `--first-contact` | 80, 52 |
| trunk | `incast --senders 256 --receivers 64 --size 1m --trunk-gbit 10` | 89, 32 |
| stock | `incast --senders 1 --size 256m --gbit 25 --round-trip-us 1000 --queue 4M --socket 416K` | 8, 0 |
| slow reader | `incast --senders 8 --size 32m --gbit 100 --round-trip-us 200 --queue 4M --socket 416K` | 11, 0 |
| small night | `night --ranks 256 --per-host 64 --steps 6 --gbit 100 --queue 512K` | 30.2 ms, 2.4 |

## The pacer

An earlier, throw-away trial had compared designs. Windows as in Swift dropped 39% at first contact, and left a receiver that waits for its core 14% of its link. A pacer for each process dropped 21%,
and one that was engaged only after a loss 14 to 28%. A shared clock of tickets dropped 0.3%. But it left a send stuck in one of 237 fault seeds, and got 9 to 21% of a link beside a flow that goes by loss.

We kept the tickets. A shared count of bytes in flight was considered and not built: a dozen lost grants would hold the whole machine's window for a timeout each, and a killed process for good.
Against the first defect the clock has a least rate, and against the second its window grows as Reno's does from 32 packets on. Below that, growth falls with the square of the window.
Reno's loss rises with the inverse square, so this caps the loss that many small windows cause.

The delay of the common queue needs no filter. A packet cannot have entered a first-in, first-out queue before one that left it earlier, so one shared word, the latest time of entry, takes each sender's own queue out.

Each row is one change against the build of its moment.

| change | without | with | kept |
|---|---|---|---|
| One minimum RTT for each pair of machines (strangers) | 93, 8.5 | 97, 0.5 | yes |
| Tickets of 11 packets and not 44 while processes compete (strangers) | 95, 1.8 | 97, 1.0 | yes |
| A first window of 16 KB and not 64 (trunk) | 94, 7.6 | 92, 4.6 | within a site; at 1 ms it cost 2% |
| Slow growth below 32 packets and not 16 (trunk) | 94, 7.6 | 97, 7.1 | yes |
| Lost packets are charged to the clock (trunk) | 93, 4.3 | 96, 3.4 | yes |
| A process that waits for its core may catch up (one stream, waits of 1 ms) | 74 | 79 | yes |
| Fast growth only after a whole round without a queue (real, 20 ms, MB/s) | 104 | 91 | no: a real kernel always has some late packet |
| Any delay over 10 µs is a queue (dense) | 97, 1.0 | 97, 0.1 | no, for the same reason |
| Halving when congestion outlasts a reduction (trunk) | 97, 4.4 | 96, 3.5 | no: it costs the dense case a point |
| A process's first window is 32 KB (trunk, three seeds) | 96, 3.4 | 91 to 95, 2.0 | no |
| At most 1.5 common windows in flight for a process (trunk) | 96, 3.4 | 95, 2.2 | no: at 30% loss an incast fell from 75 to 64 |
| Pre-granted credit is divided among the machine's processes (night of 1,024, ms) | 37.0 | 36.5 | no |
| A loss that one process sees tightens the timers of all (the same) | 37.0 | 34.5 | no: unrelated changes moved the small night by more |
| A repaired tail counts as a gap (trunk) | 97, 4.4 | 93, 4.3 | no |

A wrong guess: the trunk's remaining drops seemed to come from losses that tiny grants hide. In fact 98% of them fall in the first 10 ms, when 64 machines start at once and their repairs are not paced.

## The socket is not the window

With room for twice what was read in a round trip, the stock case goes from 8 to 90, with or without the pacer. The hard part was a real socket that overflows whenever its reader is off its core for 300 µs.

- Those drops must not count as congestion. But excusing all of them made the slow reader drop 19% (39% goodput), so a socket that is full twice in a row is not excused (29, 0.8).
- A real socket holds three times as much of merged packets as the provider promises. Judged by the promise it always looked full, and gave 250 to 900 MB/s. The largest backlog so far is now taken as its size.
- It then gave 130 to 720 MB/s, where TCP has about 1,200, and more lenient rules for a full socket did not help. The cause was a minimum RTT of 1.3 ms on a path of 2. A process that lost its core within a pass
  dated later arrivals back to that pass, and from then on every packet seemed to have met a queue. With the true times it gives 1,500 to 1,700 MB/s.
- Several sockets on one port would hold more without root. That was not built. A receiver that waits 1 ms for its core still gets only 5% in the stock case.

## Long paths and policers

Pacing alone takes a real stream at 20 ms through a queue of 256 KB from 16 MB/s to 104, where CUBIC has 100. A delay under a thirty-second of the round trip no longer counts as a queue,
which took a simulated stream there at 1% loss from 24% of the link to 62%.

A policer is found by a trial, since only its loss ends when less is sent. Between real processes drops fell from 54% to between 8 and 12% over three seconds, at 73 MB/s against TCP's 40. The first version had three false alarms, each costly:

- The loss at the start of an incast ended by itself during a trial, and the dense case fell to 73. Losses in a queue no longer count, and a limit grows ever faster until it goes.
- A receiver's pause of 5 s counted as time at a low rate. A silence now counts for 10 ms at most.
- A sound sender joined a lossy one during a trial, and was held to its rate for 11 s. Intervals are now shorter at low rates, and the limit goes when one sender stands out.

## One lossy sender

See [the bug](bugs/lossy_sender_slows_the_others.md). A window of its own for that sender was not enough for the old test, whose sound sender must wait for a receive that the lossy one holds: it took 1.4 s, against a limit of 0.47.
The lossy stream itself was slow, because its first loss had ended slow start, and each drain of the path lasted 268 ms. A drain now lasts three round trips on a long path, and loss that outlasts the first one starts slow start again.

## Calling senders back

A root forgot requests beyond 8,192, and only keepalives repeated them. A list of eight bytes a sender takes a gather of 20,000 from 3.7 s to 0.36.

## Sharing a link

Two hosts send to a third through a real port of 1 Gbit/s. Cells are Sennit's share in per cent from the third to the fifth second, on a loaded machine, in one run before and in two or three after.

| queue | beside CUBIC | beside BBR | beside another job |
|---|---|---|---|
| 128 KB | 34; 55, 30 | 7; 0, 4, 9 | 48; 49, 49 |
| 512 KB | 54; 69, 32 | 46; 66, 56 | 47; 44, 46 |
| 2 MB | 76; 80, 73, 91 | 76; 79, 85 | 27; 58, 38 |

So a third for each side is missed, as it was before. In a shallow queue BBR ignores the loss that it causes, and starves whatever heeds loss. In a deep one the flow that starts first keeps its lead for longer than these runs. [fair-shares.md](fair-shares.md) has what was done about it.

## Seeds and sizes that were not used for tuning

| | before | after | aim |
|---|---|---|---|
| dense, with 4,096 senders, two seeds | 83, 28 | 97.9, 0.45 | 97, 0.5 |
| 2,880 senders of 192 KB to 96 ranks, at 10 Gbit/s | 81, 37 | 98.0, 0.48 | |
| 1,536 senders to 192 ranks, at 100 Gbit/s | 89, 32 | 93.3, 2.5 | |
| trunk, three seeds | 89, 32 | 96, **3.4** | 95, 2 |
| trunk, with 192 senders of 2 MB and 48 receivers | 94, 25 | 96.8, 1.7 | |
| stock; with three senders at 10 Gbit/s and 2 ms | 8; 10 | 89.7; 89.6 | 88 |
| the small night with 1,024 ranks, ms | 41.6 | **37.8** | 30 |
| a gather from 63,999 strangers, s | 7.6 | 1.18 | 1.2 |

The earlier trial ran that night in 30 ms, with gentler growth, shared timers and a simulated socket that merges less. With the senders' adapters paced as well it took 26.6.

The change of timing also showed an older fault. On overloaded cores, one seed in eight left a sound path, because four guesses were answered before the present path had been challenged once. A move now needs that challenge.

It showed another too. A sender went on sparing a root that was behind while that machine's word no longer counted for it, and gave the root up without having asked it. Asking once half of the deadline is spent cured that,
but made 999 senders overwhelm a root that needs 6 ms for a packet. So it asks only if the word is fresh and still does not count.

## Slow accesses at 30% loss

`sennit chaos trials --seed 389891 lossy` found reads and writes that took over 5 s: on a loaded machine in one run of four before the pacer, and in five of six with it. [heavy-loss.md](heavy-loss.md) has the cause.
The night at 30% loss takes 0.22 to 0.46 s with the pacer, and 0.30 to 0.45 without.

## A second look at the policer

Between real processes it still dropped 4 to 20% over three seconds. The bad runs had a trial that failed because the policer's bucket was still empty, after which the limit was gone for 16 intervals.

| | dropped, per cent |
|---|---|
| before | 4, 13, 20, 20 |
| A limit that has passed a trial gets a second one. Under a limit, an interval ends as soon as it has lost too much. | 3.1, 5.3 and **12.9**, against an aim of 10 |
| not kept: and any trial that halves the loss is repeated | 3.3 to 4.1 in six runs, but the dense case fell from 97, 1.1 to 95, 2.2 |

On three fresh seeds, the dense case with 4,096 senders then had 97.9 and 0.46, the trunk 94 to 97 and 3.4, the stock case 89.8, and the night of 1,024 took 36.5 to 39.5 ms.

## What was tried for the trunk, the night and late losses

None of these was kept. Their switches are in 38f33003, and each figure is of two to four seeds.

| change | gain | price |
|---|---|---|
| A window of under 32 packets is also reduced by the share that was lost, and grows by every byte. A process then has at most two such windows in flight. | The trunk gets **94 to 96, 1.6**. The incast of 64 KB gets 97 on all 16 seeds that were tried. | The bound counts the bytes of senders at all distances, so a few near messages could keep draining a distant transfer. It needs a count for each distance. |
| The deeper reduction for any window, without that bound | trunk 95 to 97, 2.4 | dense 95 |
| A grant is repeated without the wait of 5 ms while a queue stands. | The incast of 64 KB gets 97. With the first row, the small night takes 26 ms and not 30. | 192 ranks at 100 Gbit/s fall from 92 to between 59 and 89. Grants are repeated nine times as often. |
| All timers are tight while a queue stands. | With the first and third rows, the small night takes 24 ms. | Those 192 ranks get 79 to 89. |
| A reduction of the machine's window tightens the timers of all its processes. | none beyond the noise | |

The slow seeds of the incast of 64 KB lose the end of one of the last grants, which costs 5 ms. The first row probably only moves that overflow to another moment.
