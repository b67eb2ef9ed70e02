# Gathers from named senders, and gathers that are repeated

**The problem.** With [fan-in bundles](fan-in.md), a simulated gather of 65,535 senders took 2.86 s from any peer, but 8.2 s if the root's receives named their senders, as the night's do.
All gathers here are single runs of this command. `--senders-compute-ms 1` names the senders, and packets are those on the root's link for each sender.

    sennit sim incast --senders 65535 --size 488 --first-contact --per-host 64 --round-trip-us 1000 --queue 64M --socket 8M --tunnel-us 50

## Named senders

The guess was that delivery ACKs and keepalives needed bundles of their own. A count of the root's packets in every 150 ms showed two other causes.

1. **The receive queue has 32,768 places.** The other half of the messages came early, lost their payload, and were fetched one by one. Now a full queue admits one receive for each peer that no other names. That takes less memory than the early header and payload did.
2. **The root's first spot checks came as one burst,** of about 450 hellos. Each pulled a sender out of its bundle, and cost about nine packets. While an incast waits for grants, they are now put off by as long as one round of them would take.
   That is 2.5 ms for each watched peer, so nothing changes below about 200 peers. Beyond that, P4 already said that idle sessions are checked in turn.

| | time, s | packets | at 1% loss, s |
|---|---|---|---|
| before | 8.16 | 2.5 | |
| room for all receives alone (`SENNIT_RECEIVE_QUEUE=65536`) | 3.33 | 1.01 | |
| **both** | **3.08** | **0.94** | **4.46** |
| from any peer | 2.86 | 0.87 | 4.3 |

With 2,048 senders, 32 to a machine and 400 µs a packet, a gather with room for all receives took 5.2 s, and takes 1.7 s now that the spot checks wait.

**The goal of 3 s is missed by 0.08 s.** The root's machine and each sender's begin their heartbeats at the same time, so the first round is doubled. Without the root's, 32,767 senders took 1.36 s in place of 1.40, and 1.35 from any peer.
Putting those off would leave 0.6 s less to outlast an outage, so it was not done. A slower first burst of spot checks would by arithmetic have removed only half of them.

## A repeated gather was far slower

Without `--first-contact`, the sessions have been idle for 10 s, and are [dormant](../docs/internals/protocol.md). That is the night's usual case once ten steps take over 4.25 s, and nobody had run it at this size.
**The bundles made it slower than it was.** A dormant sender asks for a grant before it sends anything. So the root has 65,535 waiters, turns most away, and grants each by itself, although one packet needs no grant. The granted packets are then parked, and their grants are repeated.

Two commits were made on 0ec8b0b1. Both are merged, and [later work](full-segments.md) has newer figures.

| seconds, and packets | from any peer | named |
|---|---|---|
| 1cea7075, before the fan-in bundles | 29.2 | 29.4 |
| with the bundles | **47.1**, 6.1 | **70.1**, 6.9 |
| first commit: such a sender asks only for an answer | | 4.38, 1.3 |
| both commits | 4.36, 1.33 | 4.15, 1.27 |

The second commit is for a root that has posted its receives long before (`--first-contact --senders-compute-ms 3000`). Its machine then does the asking, so its word is up to two heartbeats old, and 520 of 1,024 carriers gave up after 1.25 s.
With 2.1 s none does, and that gather takes 2.99 s in place of 3.55.

With both, the tests of `sim`, `reliable`, `messaging` and `conformance` passed, without the mutations, and so did 3,000 fresh fault runs. The last 1.2 s are the round of questions.

## Memory

The blocks that a weighed process frees were counted by size.

| MiB at a hub (`flood --senders 65536 --per-host 64 --size 64 --messages 262144 --hold-ms 1000`) | before | now |
|---|---|---|
| early headers, whose slab grew by 65,536 at once | 18.5 | 11.8 |
| held peers' states, whose later ranges of places now need memory only when they are used | 12.3 | 9.2 |
| everything, while the messages wait | 56.5 | 46.7 |
| everything, at the end | 69.2 | **59.3** |

The last is also the most that was seen while it received. [The earlier 76 MiB](large-gathers.md) were of an older build.

An ordinary rank was measured as a real process with two endpoints, whose address vectors each list 65,536 peers. It sent a message over UDP to every 64th peer, which touches every chunk of the records that are kept for good.
Its heap was 1.8 MiB at first, 6.1 with the lists, and **12.0** at the end, against 2.0 with 1,024 peers. That is within 16 MiB, but it leaves out a step's working state, and the list of relays under `survive`.
The night counts code and shared pages too, and reports 15 to 26 MB in small jobs. By that measure the goal is missed, and these 10 MiB come on top. Nothing was cut here.

## What grows faster than the job

`collectives` and `flood` had not finished at 16,384. Both are simply too large for the simulator.

- `collectives` has arrays of 1 MB at each rank, and an all-to-all, which is quadratic by nature. With `--size 4K` and 1,024, 2,048 and 4,096 ranks, a barrier took 0.09 to 0.10 ms, and an all-reduce 0.31 to 0.32. The simulator needed 9 to 13 µs for each packet throughout.
- `flood` with 327,680 messages drained at 9.1, 8.4 and 7.8 Gbit/s from 100, 4,096 and 16,384 senders. The last took the simulator 78 s, and the default has 30 times as many messages.

**Receives from any peer for particular held tags were the library's fault.** The receiver now remembers which bits of each held sender's tags have been 0 and which 1, and asks only those that may match.
`flood --by-tag` shows it. Here each sender has four messages of 64 bytes, and there is room for half as many headers as senders.

| senders | match requests: before, patched | packets | time, ms |
|---|---|---|---|
| 1,024 | 951,068; 1,417 | 54,218; 7,914 | 20; 2.7 |
| 2,048 | 2,573,446; 3,112 | 205,963; 14,937 | 57; 7.5 |
| 4,096 | 10,521,888; 5,548 | 1,563,713; 50,727 | 311; 15 |

With the default room, 16,384 and 32,768 senders take 94 and 188 ms. **Each such receive still walks the list of held senders,** which costs the hub's processor, and the simulator does not charge for that. Tags that have no bits in common gain nothing.
The first version let a peek hang when memory ran out, which `MatchingFuzz` found.

A review let the watermark pass a receive even while earlier ones were being asked about, which breaks P2. The tests of backpressure and 400 fault seeds missed that, and `AReceiveThatNoHeldTagMatchesLetsNoNewMessagePassAHeldOne` now finds it.

## Not done

Delivery ACKs for messages that came early, and those for what a hub scatters, still go directly.
