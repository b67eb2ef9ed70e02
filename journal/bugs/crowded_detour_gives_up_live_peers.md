# Many sessions that need a detour at once overload a slow link

**Open.** What is left of [races_flood_slow_detour](races_flood_slow_detour.md). Four machines of eight ranks, with links of 5 Mbit/s, exchange 4 KiB, and one pair of machines is cut apart. Nearly all that the 64 sessions between those two
have pending fails, although there are two detours. Nothing is lost or wrong. Without the cut nothing fails.

Real processes show it too: twelve endpoints on each of four machines fail at 8 Mbit/s, and not at 11. It is a regression, since version 0.3 finishes both cases. With 64 KiB and two cuts, the simulator also fails at 20 Mbit/s.

**Found by** [a reviewer](review-queues.md).

**Cause.** Not traced packet by packet. Every session moves by itself, with trials that have had 512 bytes since [narrow paths are routed around](narrow_path_ignores_detour.md), and had 61 before. One that has moved in a hurry then probes every 10 ms until it is answered.

**Attempts.** These are the failures on four network seeds. The more is slowed down, the fewer tries [a search under heavy loss](heavy_loss_gives_up_live_peers.md) has. None cures it, so none was kept or put through the sweeps.

| | failures |
|---|---|
| 37febe0 | 0, 0, 0, 0 |
| now | 247, 248, 230, 250 |
| probes after a move are as far apart as packets wait in queues | 247, 248, 221, 249 |
| they are two round trips apart | 187, 158, 0, 241 |
| that, and a neighbour's relay is challenged a quarter of the patience apart | 7, 4, 3, 240 |
| both, and a guess at a relay sets off no probe | 0, 0, 0, 240 |
| no such probes after a move | 0, 151, 0, 235 |

[Half of the guesses for the machine that most searches are for](dead_peers_take_all_guesses.md) moved the limit a little: at 7 Mbit/s four seeds have 0, 0, 0 and 12 failures, and had 16, 30, 76 and 8. At 5 Mbit/s it changed nothing.

The machine link and the pacer moved it again. No seed of four fails at 5 Mbit/s, but each has 188 to 262 failures at 3 Mbit/s. With 64 KiB and `--cut-pairs 40` at 20 Mbit/s, two seeds of four have 768 and 1,280.

Of 37 seeds that have a detour, 7 still failed at 5 Mbit/s. A census showed a host that asked for 5,000 probes and 450 trials a second, on a link that carried 1,100 with a round trip of 0.6 s.
Guesses were paced by the waits of recent arrivals, but a host that is cut off has none. Steps are now also spaced by the excess of the smoothed round trip, which stands still in a silence.

| what is spaced | failures in those 37 seeds | |
|---|---|---|
| every step of every search | 0 | Searches for dead peers then starve the one for a live peer. |
| races and probes | 1 | |
| **those, and the machine's guesses** | 0 | One cut takes 5 s, and took 15. |

At 3 Mbit/s most seeds now pass. Those fail that take about twice as long at 5.

**Test.** The scenario `crowded_detour_gives_up_live_peers`, an expected failure on such a seed at 3 Mbit/s. `crowded_detour_carries_sessions` holds 5, and 3 on the first seed.
