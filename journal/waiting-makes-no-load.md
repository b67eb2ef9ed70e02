# Waiting makes no load

## The problem

A collective that had waited 0.4 s had every rank watch eight more members, spread over the group. Each watch cost a first contact and keepalives, and any of them could fail the group.
At 65,536 ranks that is half a million sessions, begun just when the job is slow. It was done under `survive` too, whose monitors watch every rank already, and every epoch begins with such a barrier.

An independent study of 9eaccee6, made by a model, found this to be one of two triggers of live ranks being given up in dense nights. On 3 hosts of 64, a rank in a barrier took 4 times
the processor time of an idle one, and a host sent 60 times the packets.

## What was done

- **Under `survive`** a call that waits for others to begin watches nobody further, and wants no look, so its thread sets no timer. Looks resume when the call has been agreed on, or the group is in trouble.
- **Without it** a member keeps eight watchers that are spread over the group, but the far distances now mirror the near ones, so that two watches share a session.
  A version with fewer sessions [was taken back](#watchers-on-the-members-own-machine).

All ranks but one wait in a barrier, or all sleep. These are the means of all ranks over 5 s, in two rounds of one run, with default settings, on three cores of a busy Zen 5 and without LTO.

| hosts x ranks | | processor time, ms a second | wake-ups a second | packets a second from a host |
|---|---|---|---|---|
| 3 x 64, `survive` | idle | 1.3, 1.7 | 17, 19 | 14, 14 |
| | barrier, before | 6.6, 6.8 | 93, 95 | 594, 604 |
| | barrier, now | 1.6, 1.8 | 18, 22 | 16, 16 |
| 16 x 8, `survive` | idle | 2.7, 3.1 | 37, 38 | 34, 34 |
| | barrier, before | 10.7, 11.0 | 154, 155 | 190, 191 |
| | barrier, now | 2.9, 3.2 | 41, 43 | 37, 37 |
| 16 x 1, `survive` | idle | 6.7, 7.5 | 87, 89 | 18, 19 |
| | barrier, before | 14.9, 15.0 | 206, 210 | 43, 43 |
| | barrier, now | 8.3, 9.0 | 112, 113 | 22, 22 |
| 3 x 64, plain | barrier, before | 3.7, 5.6 | 65, 76 | 548, 588 |
| | barrier, with watchers on the own machine | 2.9, 3.7 | 54, 57 | 41, 44 |

An idle plain job costs nearly nothing, so no ratio applies to it. The mirrored watchers were not timed. The watchers and the looks were not measured apart.

## What was not done

**The receives of the tree still watch their senders.** The first plan was a receive that watches nobody, since those seemed to be most of what would be left. That guess was wrong: they cost a tenth to a third of idling.
They open no session that the call does not need. And they are how a rank learns that its neighbour has closed in good order, or that one pair of ports is cut, neither of which the monitors see.
Without them, both would have needed new messages of the membership.

## Watchers on the member's own machine

At first the eight watchers of a member of a large machine were on that machine, and only the machine as a whole was watched from outside. That weakened P4. If a rank fell silent, and its whole machine 8 s later,
the error was due 10 s after the second event. Two simulated tests, `OneDeadlineCoversACallThough...`, pass with the watchers of 1cea7075 and failed with those.

| a member's watchers | sessions over the network at 1,024 machines of 64, by counting | the error is late if, after the rank, these stop |
|---|---|---|
| eight, spread (1cea7075) | 459,776 | eight machines |
| eight on its machine | at most 16,384 | its own machine |
| those, and a mutual pair outside (not built) | about 80,000 | its own and two others |
| **eight, spread and mirrored** | 230,400 | eight machines |

Only the last keeps the promise as it was. Asking for outside watchers once a local one finds the rank overdue was not built: their timeout would begin over a second late, which the 10 s do not leave.

## The price

Under `survive`, a rank that leaves in good order while all its neighbours in the tree are late fails the call only when one of those arrives.

## `Endpoint::watch`

Six places watched a peer by a receive that never matched. Such a receive soon was the oldest, so every message of that peer missed the matcher's shortcut. Two of them drew a random tag, in the hope that no program would use it.
A watch is a receive's record on a list of its own, so it shares the receive's admission, cancellation and failure, and matching never meets it. It adds 8 bytes to a busy peer's state. The gain in speed was not measured.

- The detector for ULFM keeps its receives, since they also take verdicts. For a while it had watches, and posted a receive only at each look. A verdict then waited as an unexpected message while the rank computed,
  and was dropped if its sender crashed. A rank that could still hear the suspect waited for it for ever (`ulfm_verdict_outlasts_its_sender`). It still watches every other rank, which will not hold at 65,536.
- The repairs of Open MPI's windows know ranks and not peers. They still have Open MPI post a receive, and the plug-in turns that into a watch.
