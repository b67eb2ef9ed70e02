# Healthy peers stood still because of another's fault

**The problem.** The trial `storm` [failed in CI](checking-release.md#after-the-last-fixes): accesses between healthy peers took over 5 s. It passed whenever it ran alone.

Each endpoint was made to print its windows, its credits and its machine's pacer ten times a second. Ten trials then ran on four cores, and the longest standstill of each was traced even if it broke no promise.
That found two causes. Wrong guesses were `direct`, unbounded debts of the pacer's clock, and a recovery time of seconds after a pause. The longest recovery seen was 0.16 s.

## A black hole was taken for a policer

While a host's large packets were dropped, much was lost without a queue, and 4 KB/s got through. The hole ended during [the policer's trial](pacing.md#long-paths-and-policers), which therefore passed.
The limit then needed about 18 clean intervals in a row to double and go. At 1% of random loss, one interval of 128 packets in seven loses over 2%, and that began the trial again. The machine stayed at 1 MB/s for 5 s.

- After the first trial the limit is now doubled at once, and goes unless the loss returns. A false verdict thus lasts about four intervals.
- A short interval must exceed light loss by two standard deviations. By itself, that still left a false verdict 21 intervals.
- No trial begins while less gets through than the pacer's least rate. Without that, a fault that went on confirmed a false verdict in one run, which cost 3.3 s. At higher rates that can still happen, and costs less.

A real policer drops 4 to 9% in six runs and 16% in a seventh, where it had dropped 3 to 13% in three. With all the changes on this page, the dense, trunk and stock cases of [pacing.md](pacing.md) are the same to the digit.
The night of 1,024 takes 38.8 ms and drops 2.4% on one seed, against 38.4 and 1.7.
A process that was paused within `advance` could also set the shared clock back. That was found by reading, and has no test.

## A sender that trickled held the whole window

A fault dropped whole bursts and passed lone packets, so a sender delivered its grant of 500 KB at 100 KB/s. Meanwhile the window had shrunk to 9 KB. Grants that block all others for a second are written off.
But this sender also stalled now and then. Each stall let one grant through, which began that second again, and after each its bytes counted again.

A grant that exceeds the window is now written off when its stalled sender goes on. In four trials of that fault alone, the longest standstills were 3.6, 4.4, 7.5 and 7.8 s before, and 1.0, 1.2, 2.0 and 2.2 s after.
**What remains** is the time until [the sender stands out as lossy](bugs/lossy_sender_slows_the_others.md), and gets a window of its own.

The traces also showed that silent peers often make a machine count as overloaded, which prolongs that second to eight. It now does so only if round trips are long too. No standstill was traced to that.

## The trial

| `storm`, seed 1, on crowded cores | runs | the median of the longest standstills, s | the worst three |
|---|---|---|---|
| before | 22 | 0.8 | 2.5, 3.3, 5.2 |
| with the first two changes to the policer | 28 | 0.6 | 1.5, 1.6, 3.5 |
| and the write-off | 45 | 0.7 | 1.6, 1.6, 3.3 |
| and the third change to the policer | 20 | 0.8 | 1.4, 1.6, 1.9 |

The load differed from row to row. A seed that loses a tenth of all *bursts* had 3.7 s. Such loss cannot be told from an overflow, so its windows stay small.

## Simulated tests that passed only on their own seeds

Every change of timing drew these tests' lots anew.

| test | seeds that failed | cause |
|---|---|---|
| `crowded_detour_carries_sessions` | 7 of the 37 that have a detour, and now none | [Searches flooded the link](bugs/crowded_detour_gives_up_live_peers.md). |
| `all-to-all --ranks 64 --per-host 8 --size 100K --tunnel-us 400` | 5 of 8, and now none of 32 | Sessions that began in the full queue took it for part of the path, and learnt its drops as 24% of random loss. The queue then stayed full for a minute. |

These were tried for the second. The switches of the first rows are in f734f605.

| | seeds that fail | seconds |
|---|---|---|
| before | 5 of 8 | 90 to 111 |
| Round trips without data count towards the machine's minimum. | 2 of 24 | 71 to 103 |
| And nothing is learnt while the mean wait exceeds 5 ms. | 1 of 24 | 62 to 120 |
| The first, and heavy loss is forgotten while most runs wait that long. | 0 of 32 | 61 to 67 |
| **The same, once that has lasted 100 ms** | 0 of 32 | 62 to 71 |

At 550 µs a packet, one seed of eight still failed, and none of 32 did in a later search. Without the 100 ms, one sender that lost its core amid a burst wiped the estimate, and the trial `lossy` stood still for 6.5 s.
In 4f675bee, which has the last row, seed 2000000000128 of a test seems to meet [an open bug](bugs/heavy_loss_gives_up_live_peers.md). It now passes, but nothing was done to mend it. With the loss forced to 40 and 47%, that bug struck 12 of 6,000 runs with the change, and 9 without.
