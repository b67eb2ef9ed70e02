# The last tenth of a large gather

**The problem.** With [named senders](named-gathers.md) the simulated gather of 65,535 took 3.08 s against a goal of 3, and 4.4 s on dormant sessions. The root's machine takes 50 µs for any packet, so only their number counts.
Simulated figures are single runs of the command on that page, with encryption. Real ones are from three cores of a Zen 5 that other work kept very busy, without LTO.

A list of all packets between the root and one machine of 64 showed 60 for that machine. Of those, 32 were the bundle, 9 its answers and their ACKs, 8.6 heartbeats, and 2 a needless repeat of the carrier's hello and its answer.

| change | what it saves for each machine |
|---|---|
| **A packet may go on in the next segment,** if that saves a segment. | 2 packets at first contact, and 5 of 30 without hellos. At 700 bytes, over a quarter. |
| **The first sender's late answer makes the carrier patient.** Its hello stood in the same queue. | 1.6: repeated hellos fell from 894 to 62. |
| **A sender whose parked packet has just been answered carries at once,** without a direct sender before it. | 7 of 73 on dormant sessions, at 16,384 senders: 0.93 s became 0.84. |
| **A carrier waits 2.1 s for word of its receiver,** in place of 1.25. | Nothing here. At 8,192 senders and 300 µs a packet, 64 of 128 carriers gave up, and now none does. |
| Spot checks also yield to a single waiting bundle. | Nothing. It was taken out. |
| The root's machine begins its heartbeats later. | Not tried, since it takes time from P4. |

The longer wait leaves P4 as it was. A parked sender's own keepalives begin after 3.2 s whatever its carrier does, and take its tray along.
The price of splitting is that a lost segment costs up to three packets in place of two, and that two segments which change places lose those that they share.

| s, and packets for each sender | before | now |
|---|---|---|
| from any peer | 2.86, 0.87 | **2.66**, 0.81 |
| named | 3.08, 0.94 | **2.83**, 0.86 |
| named 3 s before | 3.55 | 2.84, 1.03 with those 3 s |
| 1% loss: from any peer; named | 4.3; 4.5 | **4.14**, 0.98; **4.17**, 1.09 |
| dormant: from any peer; named | not run; 4.38, 1.3 | 3.71, 1.13; 3.61, 1.10 |

A dormant gather still pays for a round of questions. One answer to the carrier could stand for all if it said when the root last gave any session up. That was not built.

## Credit that was given in advance

A real root of 256 senders of 160 KB (`hub-cost`, five hosts of 64) read 1.05 times the bytes in its first round, and 1.07 to 1.13 in later ones. We first suspected grants whose headers had not yet come. But the first round has those too.
The later rounds began with credit that was left from the round before, which 70% of the senders spent on payload that found no room.
Now a sender whose payload found no room gets none in advance until a later message has found some. In twelve rounds the root then read 1.05 to 1.08, and in 24 later ones 1.04 to 1.07.

At 4 KB it reads 1.10, all of it headers, or about 1.17 in a round with a padded keepalive. The [1.44](large-gathers.md) of the simulator counts what all ranks read. Its root alone reads 1.25 from 16,384 senders, with their tickets and hellos.

## The root's processor

In three turns of `bench/run fan-in-cost`, a first contact took 39, 45 and 46 µs against 9eaccee6's 167, 150 and 139. A second took 30, 34 and 38 against 155, 120 and 135. **That is 0.30 and 0.25, where the goal is a quarter.**
For 256 senders the root wakes about 40 times, a quarter of them to reclaim sessions, and calls `bind` twice for each stranger. Neither was changed.

A step of `plugin-gather --yield` at 4 x 32 took 0.36, 0.17 and 0.23 s, against 0.35, 0.81 and 0.70 over `tcp;ofi_rxm`, whose first step took 7 to 10 s. [256 ranks on one core](starved-gather.md) were not run again.

## Two faults that the checks found

**A hub's 59 MiB were luck.** After these changes the same flood needed 68 MiB. Its 7,260 active sessions, of 10 MB, were freed only if all were idle at one moment, which had happened to come.
Now spare ones are freed once they outnumber the others by 256, and it needs 60.6 MiB.

**A late ACK held a sender up for over a minute** (`sennit sim faults --mode drawn --seed 3500017719147`). A session that becomes active again took its grant and its last request both to end where its stream does.
A replayed ACK frame then lowered the grant, so a request seemed to be unanswered, and none was sent. A keepalive repeats such a request, but those of a huge job are rationed. The fault is older than the bundles.

The chaos trial `spokes` at seed 20173, with 51 faults and 9,436 parked turns, then broke no promise. Of about 10,000 fresh simulated fault runs, one other failed: seed 7000507012875,
which is of [a known kind](bugs/heavy_loss_gives_up_live_peers.md) and has no bundles.

## What else grows

All with `--per-host 64`. Nothing here grows much faster than the job.

| scenario | 16,384 | 65,536 |
|---|---|---|
| `flood --size 64 --hold-ms 1000`, four messages each: time to drain; packets | 54 ms; 0.23 million | 234 ms; 1.03 million |
| the same `--by-tag`; match requests | 96 ms; 5,907 | 479 ms; 61,857 |
| `gather --size 4K --steps 1 --any-source`: time; packets | 144 ms; 0.31 million | 821 ms; 1.26 million |
| `recovery --single-packets --calm-ms 700`: time; the busiest rank's packets | 151 ms; 3,934 | 201 ms; 4,467 |
| `night --steps 1 --step-bytes 20000` | 49 ms | 205 ms, with as many packets for each rank |
| `large-checkpoint --size 1K`: a restore | 4.7 ms | stopped at 36 GB of the simulator's memory |

The match requests grow tenfold presumably because only the larger job has more senders than there is room for headers. `collectives` and `all-to-all` are [too large for the simulator](named-gathers.md#what-grows-faster-than-the-job).

## Not done

- Messages of several packets, and delivery ACKs for early messages or a scatter, still go directly. A gather of 4 KB costs its root 7.8 packets for each sender.
- A root that takes 800 µs for a packet still gives up most of 2,048 named senders, as it did before. Its own hellos fill its link.
- [The real gather that took 10 s](where-the-time-goes.md) is still not traced. One cause would fit. With `--senders 7999 --size 4K --tunnel-us 20 --core-wait-ms 100`, a simulated gather takes 2.8 s with a socket of 8 MB, and 10.7 s with one of 400 KB,
  which drops 2% and allows only a small window for each wait for a core. No record of the real root's window was kept.
- An ordinary rank's memory was not cut. To [its 12 MiB](named-gathers.md#memory) a job without `survive` adds, by arithmetic, 2.5 for the address table and 1.4 for its lists of guests and machines.
