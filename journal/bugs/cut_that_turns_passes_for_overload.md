# A one-way cut that changes its direction passes for an overload

**Found by** the trial `spokes` with seed 9200 and stock socket buffers, at 484db5e7. It is fixed, except [for a question that is under way](#what-remains).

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

**The fix** is in `MachineLink::proved_unasked`. A question or reminder that echoes a stamp which left while we heard nothing shows no moment at which both ways worked.
Until something that we have sent in reply is echoed, it counts only for the first 1.2 s of that silence. So the deadline ends within 9.7 s, whether or not an overload has been inferred.

**The test** is `CutThatTurns`: two simulated hosts of 18, all waiting for each other, and a cut that turns after 1 to 8.5 s, at 0 and 5% loss.

| option | seeds with a late error | what it costs |
|---|---|---|
| before | 136 of 200 | |
| Ignore such an echo. | 0 of 45 | At 30% loss the word grew too old in 5 of 100 spells of `SpellsOfLoss`, which allows none. Reminders are part of that margin. |
| **Count it for 1.2 s.** | 0 of 45 | Nothing was found: 3,600 fresh fault seeds, and the 35 kills and outages of 4.9 s of `hub-matrix` on one seed. |
| Count only the time in which the machine is heard towards an overload. | not run | By reasoning it misses a cut that turns early, since the machine is heard throughout the second part. |

An *answer* that is in flight just as the cut turns still counts in full. That needs both ways to work within one round trip. Demanding a second one would double the heartbeats at a hub just after an outage.
The trial `spokes` was not run again.

## What remains

A review ran the setting of `CutThatTurns` with longer round trips, at 0, 5 and 20% loss. In the control, both ways are cut for a round trip as the cut turns, so that no question and its answer can both pass.

| round trip | seeds with a late error | latest error after the cut began | in the control |
|---|---|---|---|
| 50 µs | 0 of 30 | 9.6 s | 0 of 30 |
| 1 ms | 3 of 30 | 14.0 s | 0 of 30 |
| 20 ms | 13 of 30 | 14.7 s | 0 of 30 |
| 80 ms | 16 of 30 | 15.9 s | 0 of 30 |

Each late error came within 8.6 s of the turn. In the four runs that were traced, the last sessions to fail had mostly had an answer of their own across the turn, and all had been judged to be in an overload.
Such an answer should count as a lone one. By the code, it does not because the time without a turn is left out of the silence before it, and because `discount` can forget a lone answer. A cut that turns again and again was reported after up to 22 s, at a round trip of 200 ms.

Treating the answers to *heartbeats* as `proved_unasked` treats questions gained nothing: 10 of 40 seeds were late, with it and without. The rules for a session's own answers also keep overloaded hubs from giving up live peers, and were left alone.
Cuts that turn within 4.9 s in all failed nothing, in 254 seeds.
