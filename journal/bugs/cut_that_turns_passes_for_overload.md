# A one-way cut that changes its direction passes for an overload

**Found by** the trial `spokes` with seed 9200 and stock socket buffers, at 484db5e7. The bug is open.

**How it showed.** A host of 18 nodes received nothing for 8 s, and then, without a gap, could send nothing for 9 s. One node's operations failed only after 13.2 s. That node had been paused for 1.6 s as the cut turned.

**Cause,** as the reproduction below shows it. During a cut all of a machine's sessions want keepalives, and with 36 of them the turns run short. `Liveness::discount` leaves the time without a turn uncounted, which came to as much as 5.6 s.
Once the cut turns, the other machine is heard. Its heartbeats echo ours from the first part of the cut, so `judge_overload` runs, and takes that time for an overload. That lifts the bound of 9.75 s.

**To reproduce it,** give `Mesh` the nodes of `spokes`, with 5% loss, and repeat these steps.

1. Cut host 0's output for 11.6 s, and restart nodes 18 and 19 after 0.3 s.
2. Just before that cut ends, cut its input for 8.07 s, and restart ten of its nodes after 0.2 s.
3. Stop eight of those for 1.64 s, 7.14 s into the second cut.
4. Cut its output again for 8 s, 7.89 s into the second cut.

The judge saw one late error, after 10.9 s, in ten such rounds. A build that printed the state at each give-up showed three peers given up 11.0 to 13.1 s after their own last proof, each with over 2.5 s uncounted and `in_overload` set.
With `SENNIT_BUNDLES=0` as much time went uncounted and was judged an overload, but no error was late in four rounds. The code that judges this is unchanged since 1cea7075, which was not run.

**A likely fix** is to count towards an overload only the time that goes uncounted while the machine is heard. It was not tried. A hub that is swamped just after an outage may depend on that slack, so it needs the hubs' simulations.
