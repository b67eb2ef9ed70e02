# Two processes give each other up on a link of 128 kbit/s

**How it showed.** `sennit sim all-to-all --ranks 2 --per-host 1 --size 200K --gbit 0.000128` has no fault, and fails after 8.5 s. At 256 kbit/s it does not.
It is partly a regression: 37febe0 finishes this case, and fails only from 96 kbit/s down.

**Found by** [a reviewer](review-timing.md).

**Cause.** The link's queue of 128 KiB holds 8 s, and nothing that fills it is paced by the link's rate. Three things add up.

1. The first grant is 64 KiB, which takes 4.1 s. Each side's answers queue behind its own data, so each hears no proof for that long, and doubts the path.
2. That sets off a search, which from 4.3 s on sends a trial every 10 ms. Trials are 900 of the pair's 1,400 packets. [They now have 512 bytes](narrow_path_ignores_detour.md), where they had 61, and at that pace are three times what the link carries.
   Padded probes take up to two thirds of it too. No padded answer gets through in time.
3. Without any trials one does, but [it is a lone answer](held_answer_joins_two_outages.md), and the next round trip cannot end within the bound of 10 s. The pair then fails at 9.8 s.

The size of a trial and the rule for lone answers are both newer than 37febe0. Each mends a broken promise on ordinary links.

**Attempts that failed.** Each figure is the lowest of 32, 64, 96, 128, 160, 192, 256, 384 and 512 kbit/s from which messages of 200 KiB fail nothing.

| | two ranks | four ranks | one way |
|---|---|---|---|
| 37febe0 | 128 | 256 | 96 |
| before the fix | 256 | 512 | 160 |
| quick trials 50 ms apart, and not 10 | 256 | 384 | 128 |
| no quick trials while the link counts as overloaded | 256 | 384 | 128 |
| guesses are not padded, but races and responses are | 256 | 384 | 128 |
| a first window of 16 KiB | 160 | 384 | 128 |
| that window, and no quick trials under overload | 128 | 192 | 96 |
| to show the cause: any answer counts in full | 256 | 512 | 160 |
| to show the cause: no trials | 192 | 256 | 96 |
| to show the cause: both of those | 128 | 160 | 96 |
| to show the cause: no trials, and a first window of 16 KiB | 64 | 96 | 32 |

The smaller window makes a first exchange of 200 KiB 16 to 26% slower at 10 Gbit/s, and slower trials under any overload would hold back the search for a detour.

**Fix.** Three rules, none of which acts while nothing arrives.

- Probes, retries and guesses are at least as far apart as packets are seen to wait in queues (`QueueWatch`). The reading expires once nothing has arrived for 0.5 s. It holds for other machines than the one that showed it only if a second has shown it too,
  so one slow peer slows no search for another.
- An answer needs no confirmation if data has kept advancing ever since its question (`StreamProgress`). It stood in a queue, and crossed no outage.
- The error is put off by that wait, since an answer may be standing in the queue. The gather from 8,000 strangers at 150 µs a packet lost one sender on one network seed in eight without this, and on two before any of the three.

The three figures are now 128, 192 and 96. For 2, 3, 4, 6 and 8 ranks, with 50 and 200 KiB, at 13 rates from 96 to 768 kbit/s, no case fails that 37febe0 finishes. [Slower links still fail](slowest_links_give_up_live_peers.md), as they did there.

Without the pace of guesses nearly nothing is gained. Without that of probes and retries four ranks need 288 or 384 kbit/s, and without the second rule one way needs 128.
A reading for each session, in place of one for the endpoint, failed four ranks at 256 kbit/s and did nothing for [a slow root](outage_fails_very_slow_root.md), most of whose peers are silent while its link is full.

**Tests.** `SlowLinks.AreOnlySlow`, `QueueWatch.*`, `Watch.OneLateAnswerRenews...` and the one after it, `Silences.HeldPacketsThatTrickleIn...`, and the scenario `slow_link_gives_up_live_peers`.
In 40,000 fresh fault seeds of the four families and 2,200 of survival nothing failed, before or after. Nor did 18 runs of a hub with 7,999 waiters, or the gathers of 8,000 that used to finish.

**Cost.** Behind a queue of 0.5 s, a machine makes 16 guesses of each kind at once and then two a second, even near the deadline. An error can come 0.5 s later there.
