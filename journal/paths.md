# Routing around broken paths

## The problem

On real machines, what most often ended the night was two live machines that could not reach each other for minutes
([real-machines.md](real-machines.md)). At 1,000 machines 28% of pairs were silent. One such pair failed the job.

## The first design, and why it went

At first each of reliability's probes was wrapped and sent another way, from 3 ms of silence on, and relays were asked beforehand for a Bloom filter of the
machines that they heard. Every process did that for itself. It is the code of `029b97a`, and `bb2525d` (A machine looks for another path only on
evidence that overload cannot produce) removed it. Its rules for moving had been tightened three times: moving on the first response took detours at 30%
random loss, and counting probes still made 219,000 moves on real machines with nothing broken. Two faults remained.

- **Overload set it off.** With no fault, 250 real machines of 32 ranks sent 555,207 trials and 228,668 queries in 12 steps, all at machines that were already late.
  Waiting a fixed second would have stopped that, but a night with a quarter of its pairs cut then took 11.6 s, not 0.9.
- **It had too few tries.** Trials were only as many as the rate contract allows probes, and one fault seed in 800 gave a live peer up.

A provider that wraps another was the very first idea for the layer. It would have needed its own staging memory, registration and
completion order, and a second copy of each packet. Instead the packet builder asks for a *departure* once for each turn.

## Patience, turns and proof

Trials are now packets of their own, and [docs/paths.md](../docs/internals/paths.md) has the rules. Each came from a measurement, all of them simulated.

| rule | what happened without it |
|---|---|
| A machine learns its patience from silences that ended by themselves. | This alone left trials at 0.2 to 2.3% of the packets in four overloaded nights. My wrong guess was that it would be enough. |
| A machine has 16 guesses of each kind and two more a second, and a proof gives them back. | With it those nights have 0.02 to 0.09%. |
| When a session is at risk, guesses still have a limit for the machine. | A hub that is cut off from 2,000 waiters searches for them all at once. |
| A candidate is challenged no sooner than its response took. | A hub that woke from a pause answered its old trials, each answer drew eight packets, and all 2,000 waiters gave it up. |
| The race is between two challenges. | Against reliability's padded probe, a path that drops only large packets lost every race, and the moves buried the hub. |
| A response on the present path is confirmed too. | One side had lost its route, the other's challenges were answered, and no session ever opened. |
| Direct guesses at one peer are 1 ms apart for each process of the job, and relays pass on about 100 a second. | At about 900 trials a second, a gather of 7,999 at 100 µs a packet failed. Now it takes 12.0 s, and 12.1 s with paths off. |
| A session is at risk by the failure detector's clock, which counts what neighbours vouch. | Half of a starved hub's sends answered trials. |
| After a proof (since narrowed to [that of a broken flow](rate-contract.md#a-root-that-waits-for-strangers)), the allowances for the job's size lapse and the patience halves. | With 10% of flows broken, a step of 2,048 ranks took 1,156 ms, not 39. |
| 16 flows, not 8, and each side tells which of the other's arrive. | At 30%, all of 8 flows are broken in one direction of 15,000. |

The least patience is 10 ms, since a stall is usually several searches in a row and should stay under 0.2 s. It may grow eightfold at each mistake, and lasts 16 times
itself. Those numbers, the four races and the backoff by a sixth were chosen by reasoning, and not swept.

## A pool of relays, not a grid

A grid, in which each machine keeps paths to its row and its column, needs 62 paths for 1,000 machines. But two machines
then share only two neighbours. With 28% of pairs dead, each serves with a chance of 0.52, so 23% of the broken pairs have no relay. That
was enough not to build it. A pool of 64 that is the same for all costs as many paths and gives every pair 64 candidates. The price is that
the pool's machines have 1,000 paths each, and carry all relayed traffic.

Relays are drawn at random and simply tried. That replaced the queries, the filters, and a window that paced the opening of direct paths. The window needed detours to
engage, and the night on 1,000 real machines took only one in 12 steps. The price is in a cold start, below.

## Spares for a pool that is absent

The pool is chosen among addresses, and nothing need run at those. With 1,100 bystanders, `sennit chaos` found it to hold [no live machine](second-look.md).

| option | |
|---|---|
| Elect the pool among the machines that have answered | Each machine would have its own. Nearly all 1,000 would then relay, over paths that have yet to open, and a hub would get 1,500 trials a second where the pool passes 100. Not built. |
| Fall back on any machine that has lately answered | The same flood, just when a hub is overloaded, and an idle machine would be missed. Not built. |
| **Also try the first four, by the pool's hash, that have ever answered, once the search hurries** | A machine that knows 60 of 1,000 finds about four in the pool, and one that knows fewer takes the next after it. They take every other trial through a relay, and add none. |

Simulated, before and after: `sennit sim night --ranks 2048 --steps 4 --step-bytes 50000` has the same times and packets, also with `--cut-pairs 5`. The `incast` of [overload.md](overload.md), with 7,999 senders,
brings its root 7.54 and 7.55 packets for each, and takes 19.5 s. `recovery --ranks 2000 --silent --real-machines` takes 1.84 and 1.86 s.

A live machine that has never answered ours is still not found among thousands of absent ones, and neither is the fifth if the first four have died.

## Results

`bench/run broken-paths -n clean --steps 700 -r 2`: 8 hosts of 2 ranks on 8 cores. No operation failed. Speed is that of the later half of the steps, against the healthy night. The first
design's figures are from an idle machine of 32 cores.

| fault | speed | slowest step | the first design |
|---|---|---|---|
| 10% of flows | 96-102% | 65 ms | 95-104%, 46 ms |
| 30% of flows | 104-111% | 66 ms | 93-111%, 122 ms |
| one pair | 90-102% | 69 ms | 97-104%, 97 ms |
| one pair, one way | 83-104% | 65 ms | 98-111%, 140 ms |
| a quarter of the pairs | 71-77% | 84 ms; 238 at an earlier commit | 69-74%, 256 ms |

`sennit sim faults --seed 1000017000001 --runs 100000` had no violation at `0a167f6`. Earlier sweeps found the faults in the table above, and one
that is not this layer's: seed 1000013051967 at `59bb091`, where a restart in mid-handshake reset the new session.

With nothing broken, 4 hosts of 8 ranks on one core each sent no trial in three nights of 20 steps. The first design sent 42 to 219, and 6 to 36 queries. Three
alternating nights of 60 steps took 2.60-2.69 s against 2.66-2.87 on `lossy`, and 4.96-5.02 against 4.92-5.15 on `shallow`.

Simulated, `sennit sim night --ranks 2048 --steps 4 --step-bytes 50000`, one run each, as the median and the slowest step in ms:

| | the first design | `59bb091` |
|---|---|---|
| `--blackhole 10` | 51, 102 | 33, **1,094** |
| `--blackhole 30` | 1,326, 3,185 | 185, 2,518 |
| `--cut-pairs 25` | 2,931, 4,617 | 773, 2,281 |
| `--cut-pairs 28 --open-within-ms 10000 --close-idle-ms 30000` | 160, 7,131 | **2,270, 11,349** |

The two losses are the cost of not guessing early. In a large job the first broken flow that a machine meets is found slowly. And where paths take seconds to open, each new pair of
machines is searched for, where the filters let a session start on a detour.

## A search must end in time for a pause

A cut that has a detour, and then a pause of under 5 s, must fail nothing. The deadline is 8.5 s, so the search has 3.5 s. It was built only for the other order, and spared its trials until 4.25 s.
`sennit chaos` [met this](chaos.md#the-ninth-readings-check-repeated-after-the-last-fixes) with one relay of eight alive, on a machine that earlier pauses had made patient. The simulator could not,
since its checker took every cut between two processes for an excuse. Seeds from 2000000000000 on excuse no cut that has a detour, and add dead relays and a pause.

| rule | what happened without it |
|---|---|
| Patience ends at a quarter of the deadline, as the failure detector counts. The search then catches up to 48 guesses. | About seven relays were tried in 3.6 s. A fixed burst of 32 further guesses sent a paused peer 72 trials in 4 s, where its test allows 64. |
| A new search takes its first step by then too. | It waited for up to a second, however long the session had been silent. So late answers that came more often than that, as an attacker can arrange, prevented every trial. |
| Relays are tried in turn, and so are the other processes on the machine of a relay that has failed. | Random draws missed the live one, and that machine was never tried while there was another. |
| A relay that has responded is guessed again, and in a hurry it gets 16 races. | At 30% loss a detour answers one trial in four, and a third of the candidates were forgotten after each response. |
| While the peer's machine answers others, detours wait a further millisecond for each process of the job. | The gather at a [starved hub](rate-contract.md#an-overloaded-hub-is-not-dead) had 245,000 trials, and took 7% longer. Now it has 25,000, where it had 9,000. |

`sennit sim faults --seed 2000005000000 --runs 6000` had 38 needless failures before, and has one, 2000005003285. The 12,000 seeds from 2000000000000, on which the rules were developed, have one too, 2000000002797.
**So this is not gone.** Both have links that lose 30% of their packets, beside the cut, the dead relays and the pause. A detour crosses such links up to four times in a round trip.
Between real processes, a script of the original faults failed in one run of six before, and in none of six after:

```
sennit chaos --calm --rate 200 --largest 524288 --network clean --hosts 4 --script 5:pause:1:20 6:kill:1:20 7:kill:1:20 \
  3:pause:1:3 3:pause:0.3:2 1:one-way:6.5:13 0:pause:6.7:13 2:pause:10.2:13
```

The original trial then passed with its own seed and five fresh ones. The further trials take some of the few ICMP errors that a firewall returns ([crashes.md](crashes.md)). A job behind one took over 10 s
to give up in 10 runs of 27, and 25 s at most, against 4 runs of 19 and 16 s before.

## The device's queue

Ranks share their device's queue, so it overflows while each socket has room. The kernel says ENOBUFS to a socket with `IP_RECVERR`, and we took that for "sent". Two hosts of 32 ranks behind
a queue of 500 KB at 1 Gbit/s retransmitted 7.1 to 7.8%, with a median step of 91 to 95 ms. Offering the burst again leaves 0.05 to 0.08%, and 79 to 81 ms. With a backoff
that had no cap, and 100 ms before giving up, it was still 0.5 to 1.1%. A tun device under `pfifo_fast` drops without a word, and this does nothing for it.

**Those figures hold for one or two cores on a host. With four, 5 to 7% was retransmitted again.** The queue had dropped 26,545 bursts and the sockets had been told of 26,238. On this kernel
(7.3) a few drops are silent once several cores send at once, probably because a core hands its burst to the one that holds the queue's lock. Each is up to 44 packets. So
tries must be few, and the gap between them is now kept from burst to burst. Each row is two to four runs of 20 steps, alternately with the first row.

| the gap | 64 ranks, 500 KB: retransmitted | wall, s | 8 ranks, 150 KB: retransmitted | wall, s |
|---|---|---|---|---|
| a quarter of the wait so far, up to 1 ms | 5.0 to 6.5% | 1.97 to 2.15 | 0.8 to 1.9% | 1.18 to 1.20 |
| doubles up to 16 ms, and falls by an eighth (the commit "...come down by an eighth") | 0.24 to 0.51% | 1.89 to 1.98 | 0.03 to 0.07% | 1.73 to 1.77 |
| doubles up to 16 ms, and halves (the next commit) | 0.42 to 0.79% | 1.89 to 1.91 | 0.07 to 0.16% | 1.34 to 1.41 |
| **doubles up to 1 ms, and halves** | 2.3 to 2.5% | 1.94 to 1.96 | 0.17 to 0.36% | 1.16 |

Only the second row comes near the aim of 0.5% with four cores, and it lets a small queue run empty. Wall time decided. A lock that the processes of a machine take in turn while their
device is full would give both, and was not tried.

## Not done

- With a quarter of all pairs cut, the night of 2,048 ranks has a median step of over a second, because [only a broken flow](rate-contract.md#a-root-that-waits-for-strangers) now counts as a proof.
  A winning detour could end the job's 25 µs for each process and the wait for a second probe, and leave the limit at one peer alone (388ab69). Simulated, that gave 505 and 393 ms on two seeds, against 1,141 and 1,531.
  Three cold starts of 2,048 ranks were no slower, with up to 8% more trials. It is not in, since the night of 8,000 that had led to the narrower rule was not run with it.
- A direct path that passes the 61 bytes of a challenge and nothing larger is always preferred to a detour, so its session fails although a relay exists.
- [Outside a job, where adapters are not numbered alike](bugs/first_adapter_dead_on_irregular_rails.md), no session opens while the first adapter of either side is dead, which breaks P4. `sennit chaos --rails 2 --kinds apart one-way blackhole unplug pause kill close storm`, with 4 hosts of 2 workers, 48 faults and `--gap 3`,
  showed it, before that guess was made, with the seeds 731102 and 731106. A relay that also forwards to the destination's other adapter (d1f73918) passed both. It is not in, because that port may have been an earlier incarnation's:
  without encryption, whoever took it would learn the ids of live sessions. It also failed the second seed with `--bystanders 1100`. The whole cure is to name all adapters in the address vector.
- A spare passes on a trial to one machine only every 0.64 s, as each of the pool's 64 does. With bystanders, seed 731102 also failed twice where a detour was open for only about 3 s.
- The legs of a detour use the flow that a session with the relay has, or the first. Where flows are broken, many relays therefore seem dead.
