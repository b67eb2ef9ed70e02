# A live peer is given up where a cut that has a detour meets 30% loss and a pause

**How it showed.** In the simulator's harshest family of seeds, a path is cut, most relays are dead, links lose up to 30% each, and a pause of almost 5 s follows. A live peer was given up in 10 or 11 runs of 40,000.

**Cause.** A detour crosses such links four times in a round trip, and only about 3.5 s are left to find one. After 48 guesses a search slowed down until half of the deadline, even if a relay had responded. After a move it went on guessing, while the probes that renew the deadline kept their usual pace.

Later sweeps found 3 in 80,000 and 3 in 14,000. To have enough failures to trace, the loss was forced to 36% and the pause into the hurry of the search. That showed four more causes:

| cause | what is done now |
|---|---|
| A relay that a neighbour used, or that had responded, was tried a few times, and then only by rationed guesses. | A search that hurries tries it at every step. |
| A search on a sound detour spent all its haste on other paths. | It probes the present one with each guess at a relay. |
| A path was found at the last moment, and the deadline came before a probe had crossed it. | A response puts the error off as far as the bound allows, to 9.75 s. |
| Guesses at dead relays used up the ration that protects a paused peer, although they never reach it. | Where fewer than eight machines could relay, they are pinged. If most seem dead the search keeps its pace, and keeps trying one that has answered. |

The first three took the forced runs from 15 failures in 8,000 to 4. In `PausedPeer.IsAlmostAlwaysFoundBehindACutByTheOneRelayThatRunsAtThirtyPercentLoss`, where only one side searches and the pause begins at the worst time, all four
take the failures from 21 in 200 to 1 in 2,000.

**It is open.** Sweeps of the unchanged family still fail: 2 of the 40,000 seeds from 2000777000001, and 1 of those from 2000888000001 (2000888003007). That is too few to tell from the rate before. In seed 2000777006253 some twenty trials through the live relay were all lost, and the ration was then spent.
In 2000777036871 a flow broke just before pauses in turn, one on each side. A finite number of tries can always be lost, and a paused peer may be sent only so many.

In 2000888003007 both sides were on detours whose relays had died. The peer's trials kept arriving by the one relay that ran, and the search took no notice and went on guessing. Every other guess now goes to such a relay, which adds no packet.
In `PausedPeer.IsSoughtByTheRelayThatItsOwnTrialsCameBy` that takes the failures from 148 in 1,000 to 56. A sweep is too coarse to show it.

**Test.** The scenario `heavy_loss_gives_up_live_peers`, an expected failure. It demands that none of those 1,000 staged runs fails. The seeds on this page have become other runs, and 7000507012875 failed at e675577b.

**Cost.** More trials towards a late peer: the senders of a gather of 8,000 at 200 µs a packet send 131,000 packets, where they sent 93,000, with the change to narrow paths included. In a small job, a ping with each guess at a relay until eight are answered.
A peer that responded to a trial and was then lost is reported up to 1.25 s later, still within 10 s.

**Attempts that failed.** Moving on the first response in a hurry made no difference in 2,500 runs with the worst loss (4 failures against 3). Pinging relays in jobs of any size took the failures of a paused hub of 8,000 at 200 µs a packet from 72 to 14,160.
Pinging also while the machine is overloaded failed 17 of 300 overloaded all-to-alls, against 12.
Racing the relay by which the peer's trial came, in place of guessing at it, left only 33 failures in that test. But races are not paced by the queue, and [slow links](slow_link_gives_up_live_peers.md) failed again.

A later sweep of 60,000 had two more needless failures at 30% loss, with dead relays: 2000991015696 and 2000991018435. They have not been traced.

With the machine link and the pacer, none of the earlier seeds fails, but 2 of the 16,000 from 2000563000001 do.
