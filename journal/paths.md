# Routing around broken paths

## The problem

On real machines, what most often ended the night was two live machines that could not reach each other for minutes
([real-machines.md](real-machines.md)). At 1,000 machines 28% of pairs were silent. One such pair failed the job.

## A probe is the trial

The usual design, as in QUIC, validates paths with packets of their own. But silence cannot tell a broken path from a hub
that thousands are waiting for, and the rate contract exists because extra probes bury such a hub. So a search sends the
peer nothing: reliability's own probe is wrapped and sent another way, the answer carries the response, and the next
packet carries the confirmation. The first version did send the confirmation alone, asked more relays whenever all had failed,
and rechecked after a fixed 4 ms. Both simulated gathers of 7,999 at a slow root then failed. They passed once those three were
changed and the rate contract had come; the causes were not measured apart.

A provider that wraps another was the first idea for the layer. It would have needed its own staging memory, registration and
completion order, and a second copy of each packet. Instead the packet builder asks for a *departure* once for each turn, and
writes the envelope itself.

## When to move

| rule | what went wrong |
|---|---|
| Try another path after 3 ms of unanswered probes, take a detour after 10 ms, and move on the first response | At 30% random loss, sessions took detours, where they lost 51%. An incast of 999 fell from 78% of the link to 70% (simulated, 10 seeds). One lost hello moved a session to another flow, which cost a hub 12 bytes for each idle peer. |
| Also count probes: two before a flow, seven before a detour, or 50 ms | The incast was back at 77-80%. But on real machines with 30 ranks a core and no broken path, 2,000 ranks made 219,000 moves in 11 steps, 159,000 of them to detours, and sent 40% more packets. |
| Move only when the path has been silent twice; discount twice the usual lag of answers; ask no relay while the peer's neighbours answer | 96 ranks on two cores at 3% loss: 12 moves where there had been 130, and 2-4 detours for 54. A simulated overloaded night still took 3-8 detours. |
| After the first response the present path gets one or two probes to itself, and the first trial is never a detour on a relay's word | This is what is built. |

My wrong guess was that order protects a slow peer: its answer to the ordinary probe comes first, and ends the search. It
does, but two lost packets in a row are common among a million exchanges, and a trial that is sent later has an unfair
advantage because the congestion has passed. The real figure was never reproduced on one machine. The likely cause of its size is that
false detours filled the opening window, after which every first contact started on a detour. That now needs openings that have hung for a second.

## A pool of relays, not a grid

A grid, in which each machine keeps paths to its row and its column, needs 62 paths for 1,000 machines. But two machines
then share only two neighbours. With 28% of pairs dead, each serves with a chance of 0.52, so 23% of the broken pairs have no relay. That
was enough not to build it. A pool of 64 that is the same for all costs as many paths and gives every pair 64 candidates. The price is that
the pool's machines have 1,000 paths each, and carry all relayed traffic.

Asking relays about each peer would take about 3 million packets a second in a cold start of 8,000 (an estimate). A relay instead reports all that it hears in one Bloom
filter, which also lets a first contact start on a detour without a round trip. Having the relay ping the peer, as SWIM does, was
ruled out: it is more packets for a silent peer.

## What the simulator found

Seeds from 10^12 on run with detours, broken flows and two rails. The first 2,729 had ten needless failures:

- Repeated confirmations of the handshake never counted as probes, since their timer is stopped while it is handled.
- Keepalives never did either. The count lived in the active session, which is given back between two of them.
- A relay forgot the flow that it had found to a peer, because forwarding did not count as using it.
- Two sides that searched at once went through 64 pairs of flows, where each could tell the other its half.

After those, one run in 20,000 failed. Making a session move only after a second silence raised that to 4 in 4,000: a path that had answered
was forgotten if its second trial was lost. Searches now return to it every other time. Of the first 8,000 seeds, four still fail needlessly
(1000000002462, ...5042, ...6612 and ...6699), all with broken flows and lost packets together. That is a known limit: the contract allows too few probes for both.

A test with a relay that passes probes and drops data showed that answered probes must not end a search while data is stuck on a detour.

## Results

`bench/broken-paths -n wire --steps 400` and `-n clean --steps 700`: 8 hosts of 2 ranks on an idle machine of 32 cores, at 4b9c16a, with three seeds each. No
operation failed, and `wrong` was 0. Speed is that of the later half of the steps, against the healthy night.

| fault | speed on `wire` | on `clean` | slowest step of the six runs |
|---|---|---|---|
| 10% of flows | 90-94% | 95-104% | 46 ms |
| 30% of flows | 93-99% | 93-111% | 122 ms |
| one pair | 81-96% | 97-104% | 97 ms |
| one pair, one way | 77-97% | 98-111% | 140 ms |
| a quarter of the pairs | **38, 49 and 60%** | 69-74% | 256 ms |

The aim for a quarter was 50%, which `wire` misses in two runs of three. The cause was not measured. A relay is chosen by a hash and not by its load, and
on `wire` each packet costs it a whole pass through the kernel, so the busiest relay probably sets the step.

On a healthy network the commit that added the layer (30f9b43) was run against its parent, alternately, 21 times each on `clean`. The night on 4 hosts of 2 took a median of 0.462 s
(0.426-0.539) against 0.464 (0.435-0.519), and 8 bytes one way 8.73 µs against 8.71. The three batches of seven gave ratios from 1.00 to 1.08, so 2% is near what
this can resolve.

`sennit sim night --ranks 8000 --steps 5 --step-bytes 100000 --open-within-ms 10000 --close-idle-ms 30000 --cut-pairs 28 --threads 4` finished with `wrong` 0 in 12 s of
simulated time, with 26% of packets relayed, at 30f9b43 with its first mends. A run of 50 full steps was stopped after an hour of computing, without a result.

## Not done

- Relays are always asked on the flow that a session uses, or on the first. Where flows are broken, half of the pool therefore seems dead.
- The processes of a machine do not share what they learn about a cut, so each finds it for itself.
- A further flow takes an ephemeral port, which may be that of a dead process that is about to restart. The chance is 7 in 28,000 for each process that has opened all of its flows.

## Fresh seeds on the finished code

`sennit sim faults --seed 1000000500001` with detours gave 20 needless failures in its first 15,998 runs, and no other violation. The five that
were read (…503406, …504638, …504811, …507175, …508318) all have 30% of flows broken, 15 to 30% loss on the path, and a pause of over 4 s
from the first milliseconds, before the session has opened. They are not mended.
