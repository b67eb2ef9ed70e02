# Live peers that were given up at 200 µs a packet

All figures are simulated. `incast` stands for `sennit sim incast --senders 7999 --size 4K --per-host 8 --round-trip-us 1000 --queue 64M --socket 8M --tunnel-us 200`,
and `all-to-all` for `sennit sim all-to-all --ranks 128 --per-host 32 --size 20K --real-machines --tunnel-us 200`. Such a host carries 5,000 packets a second.
Both gave live peers up. A temporary census of the busiest host's packets, by kind and by the rule that sent them, showed these causes.

| cause | how it showed | cure |
|---|---|---|
| A keepalive restarted a probe timer that had only ever been postponed, and so began a new back-off. | The root got two packets for each keepalive. | Once a timer has come due, only an answer moves its start. |
| A root that is behind answers the latest retry first. A process whose neighbour had been answered took its own keepalive for lost. | Machines hurried at 15 retries a second on a network without loss. | A late answer is no evidence of loss, and nobody hurries while answers are late. |
| A first keepalive that left late counted as a retry, so its prompt answer was evidence of loss too. | The same, in the second half of the gather. | Only the answer to a true retry is evidence. |
| Each of 32 processes could send 200 copies of answers a second. | Answers were half of the all-to-all's packets, and most of them copies. | The processes of an overloaded machine share that budget. |
| A root's own retries drew three copies from each machine. | It got 1,200 answers to 440 probes. | An overloaded hub flags retries only to other hubs. |
| Neighbours' messages over loopback had opened every window before the first remote packet. | Four times the initial window was granted into a full queue. | What local senders have earned is not offered to other machines. |

The principle of the first five is that overload must not be taken for loss, since the remedy for loss is more packets. The last changes nothing where neighbours use shared memory.

| | before | now |
|---|---|---|
| `incast` | gave up | 19.6 s |
| `incast --first-contact` | gave up | 34.9 s |
| `incast --first-contact --senders-compute-ms 5000 --warm-up 1` | gave up | nobody is given up, but it is not over in 120 s; 26.7 s at 150 µs |
| `all-to-all` | gave up | 37 s |
| 64 ranks, 8 to a host, 100K, `--real-machines`, 12 seeds: runs that gave up at 100 and 200 µs | 5 and 12 | 1 and 0 |
| 15 all-to-alls at 200 µs: 8 to 64 ranks a host, three networks | 7 gave up | 2 |
| `sennit sim hub --round-trip-us 1000 --socket 8M --queue 4M --sending --tunnel-us 200` | gave up | passes |
| packets into the root for each sender at 100 µs, with open sessions and at first contact | 5.67, 6.37 | 5.68, 6.19 |

A machine that died at the peak of `incast --first-contact` or of `all-to-all` was given up within 8.52 s in six runs, and nobody else was.

The last cure made `night --ranks 64 --steps 10` about a tenth faster with `--loss 1` or `--gbit 1 --queue 64K`, and `night --ranks 200 --per-host 25 --real-machines --steps 10 --step-bytes 200000` 4% slower.

## What was tried and left out

| | result |
|---|---|
| No copies at all while a machine is overloaded (4d3edd2) | It was faster (`incast --first-contact` in 28 s), and passed 60,000 fault seeds. But a link also counts as overloaded after a short queue amid loss. In fault runs changed to have half of all packets lost and three long outages, failures rose from 60 to 116 in 16,000. On 3,744 runs of the plans that had failed, they rose from 114 to 175. |
| No copies for 1.4 s after a long queue | 137 in those 3,744. With the shared budget, and a later search for paths on both sides, it is 60 against 52. |
| A hub gives priority to one retry of each machine at a time | The third row above took 72 s where it had taken 93. But the first senders, which were told a short gap before the root had met the others, ask for themselves, and were starved. |
| No retries while earlier ones have not left the socket; dropping hellos that are queued twice | No gain. |
| The processes of an overloaded machine share the trickle of probes | One more of 13 failing all-to-alls passed. |

## What is left

Most of this has since been [mended](bugs/overload_gives_up_live_peers.md).

- **Strangers that have never used the library** are in no roll call, so a root must greet each of them. If they all begin to send meanwhile (`--senders-compute-ms 5000` without `--warm-up`),
  it bears 100 µs a packet and not 150. Ranks that have communicated in the last 8.5 s are listed.
- At 200 µs, keepalives in both directions take most of the time of a root that watches 1,000 machines. Asking along a tree would end that.
- Two of the 15 all-to-alls above still give peers up, and at 400 µs most do. Where a tunnel falls silent after 3 s of overflow, that can also happen at 100 µs. Every process starts with a window
  of its own, and at half of the deadline path trials add hundreds of packets a second.
