# Checking disks, teams, accumulates, bundles and lanes

Somebody who wrote none of these features took their authors' rules, added them to [the check](../docs/internals/chaos.md), and ran it on fresh seeds, with several trials at once on four cores.

## Three findings that had not been traced

- **Restores that gave `data_lost`.** The judge had allowed that whenever a rank's entry into the epoch was missing from the record. It no longer does, since a restore is a collective and every rank logs its entry first.
  It also checks the library's own figure for the machines that may fail. The three restores' records were not kept. In 20 further trials of jobs the error came five times, each time with two machines failed and one copy.
  Three of the five were the three named checkpoints of one trial, which may be what the earlier three were too.
- **Slow accesses at 30% loss** were a real fault, which [heavy-loss.md](heavy-loss.md) describes.
- **A worker that ended without a word** cannot be traced any more. The record now has such a worker's status or signal, and whether the kernel had killed for memory.

## How the new features are judged

- **Strides need no new judge.** A strided buffer that is a transposed matrix without gaps only permutes its bytes. The node permutes them to match, with arithmetic of its own, and every rule for plain operations applies.
- **Nor do accumulates.** The node looks into its target's window, and adds the difference between that and the pattern of a write. The pattern appears only if each element is added once.
- **A power cut must drop what was not synced,** or the trial shows nothing. With `fsync` made to do nothing, both trials of disks lost a durable version at their first cut.
- **Each team is judged as a job,** against only the faults that befell its own members.
- **A mechanism that never ran has not been checked.** Bundles stop on busy cores, and lanes want idle ones. So those trials read the library's counters, and fail if they stay at 0.

## What was found

- **Fixed: a machine that was cut off for 9 s stopped every team.** As the cut healed, its ranks' suspicions of all others revoked four teams that had no rank there.
- **Fixed: a rank with notice waited for ever.** The launcher's notice fell between the calls of `should_resize` of its two ranks. One left, and the other waited for its replacement.
  Both seeds then passed unchanged. The trial's teams waited without a limit, and now wait for 3 s: a launcher with notice restarts no killed rank, and nothing promises its team a spare.
- **A fault of the check:** in `sealed_bindings` with seed 43657, the libfabric worker had five receives from any peer fail at the instant at which all its operations with a killed neighbour did.
  It took their source from their buffers, which were empty, and so blamed rank 0, which was well. It now reads the source from the error's text.
- **Another:** in `carriers` with seed 677250, a short pause fell within a long one of the same ranks, and its end woke them, although the record said that they were stopped. They now stay stopped.
- **And another:** in `own_disks` with seed 607558, on busy cores, the disks lost their power before the ranks were killed, and the ranks rightly reported failed writes. The kill now comes first.
- Once, with five trials on four cores, reads over `direct` took 5.2 s at 10% loss in `shapes` (seed 933439). Data flowed throughout, at 0.5 MB/s, a few seconds after a fault had shrunk its packets.
- **The planted bug `calls-silence-death` was missed again** when the cut came early. The judge excused a false report of an exit for whatever was posted within 3 s of the peer's first start, and so saw one or two of twenty.
  It now goes by when the report came.

## The last runs

These were of 6a8c8bc2, on four cores that a full run of the tests used too.

| seed | trials | faults | operations | result |
|---|---|---|---|---|
| 607558 | `bindings`, `plugin`, `storm`, `teams`, `own_disks` | 188 | 1.5 million | only the early power cut above; that seed passed once the lab was mended |
| 345626 | `sealed_bindings`, `python`, `shapes`, `elastic`, `shared_disk` | 160 | 1.1 million | no violation |
| 848665 | `loners`, `c`, `keepers`, `torch` | 137 | 0.45 million | no violation |
| 1579930705 | a load with `--hosts 8 --per-host 3 --faults 1000 --gap 6 --rate 100 --largest 524288` | 1,000 | 6.3 million | **P4 was broken 96 times**, by errors after up to 12.8 s; every other check held |

The workers of that load waited up to 4 s for a core, so the first guess was overload. That was wrong: see below. Four more trials on 53822094 had no violation.

Before those, nine trials of lanes moved 4.4 GB by lanes, 1.2 GB of it by their own threads, without a violation. In ten of bundles, with eight ranks a host, carriers handed on 230,000 packets. Those figures are samples, and so too low.

## Still open

[late-errors.md](late-errors.md) has the causes of what follows, and the fixes. The guesses here were mostly wrong.

**The load of 1,000 faults breaks P4 without any overload.** It was run again with the same seed, on 53822094 with the later fix for lone answers, while no worker waited over 0.34 s for a core.
P4 was broken 338 times, by errors after up to 13.7 s. The same command with 240 faults broke it 39 times on 7854d96f, by up to 12.2 s, so the fault is older than these features.
The cases that the report prints are all faults of one port, on sessions with sends pending. Half of the addresses that each worker waits for have nobody behind them, so keepalives are rationed.
The likely cause is the one below, that rationed time does not count against a peer. No experiment has confirmed it, and it has no test but this command. No run lost data.

That second run also had three needless failures. In the two that the report prints, a worker woke from a pause of 11 s, and its receives from a peer that had closed and been back for 15 s failed at once with `peer_closed`. They are not traced.

Two of five runs of `bundles` broke P4 in the same way. With eight nodes a host, a node posted to a peer that it had never met, while their machines were cut apart. The peer was killed 2 s later, and the cut healed some seconds after that.

| seed | the error came | the waiter |
|---|---|---|
| 677251 | 10.4 s after the post, and 8.1 s after the death | ran throughout |
| 788163 | not within 10.8 s, when the peer's successor answered | was paused for 2.5 s |

The times fit this reading of the code, which no experiment has confirmed. Keepalives are rationed during the cut, and `Liveness::ask` moves the question's start on by the time in which it could not be repeated.
Once the cut heals, the peer's machine vouches for it up to its death, and that word then counts as a proof. Bundles have no part in this. Five scripted replays did not show it, so it has no test.

The cure may be to move that start only while the machine's word is fresh, since the link is asking all along. But a rationed session would then have fewer tries after a short outage, which could give up a live peer.
That needs the simulator's seeds with hubs, and has not been tried.

A second reader saw another way, which has not been tried either. `take_list` dates a stopped process's proof back by its age, and so claims that its machine was within reach at a moment inside the cut.
Such a proof could be dated back to the last echo before the cut. That would leave running peers alone, but not cure a death just before the cut heals.
