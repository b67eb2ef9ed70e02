# Waiting makes no load

## The problem

A collective that had waited 0.4 s had every rank watch eight more members, spread over the group. Each watch cost a first contact and keepalives, and any of them could fail the group.
At 65,536 ranks that is half a million sessions, begun just when the job is slow. It was done under `survive` too, whose monitors watch every rank already, and every epoch begins with such a barrier.

An independent study of 9eaccee6, made by a model, found this to be one of two triggers of live ranks being given up in dense nights. On 3 hosts of 64, a rank in a barrier took 4 times
the processor time of an idle one, and a host sent 60 times the packets.

## What was done

- **Under `survive`** a call that waits for others to begin watches nobody further, and wants no look, so its thread sets no timer. Looks resume when the call has been agreed on, or the group is in trouble.
- **Without it** the eight watchers of a member of a large machine are on that machine, in four pairs that share their sessions. The machine as a whole keeps eight watchers at the old distances, and sends out eight.
  Machines of up to eight members are watched as before.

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
| | barrier, now | 2.9, 3.7 | 54, 57 | 41, 44 |

An idle plain job costs nearly nothing, so no ratio applies to it. By counting, a plain job of 1,024 machines of 64 now has at most 16,384 such watches over the network, where it had 524,288.
It has 262,144 pairs over shared memory in their place. The watchers and the looks were not measured apart.

## What was not done

**The receives of the tree still watch their senders.** The first plan was a receive that watches nobody, since those seemed to be most of what would be left. That guess was wrong: they cost a tenth to a third of idling.
They open no session that the call does not need. And they are how a rank learns that its neighbour has closed in good order, or that one pair of ports is cut, neither of which the monitors see.
Without them, both would have needed new messages of the membership.

**Fewer than eight watchers** on a machine would save sessions in shared memory, and would weaken the deadline of a call.

## The price

Without `survive`, most ranks of a large machine have all their watchers on that machine. If one falls silent, and the whole machine some seconds later, the error comes 10 s after the second event at the latest, and not after the first.
Under `survive`, a rank that leaves in good order while all its neighbours in the tree are late fails the call only when one of those arrives.

## `Endpoint::watch`

Six places watched a peer by a receive that never matched. Such a receive soon was the oldest, so every message of that peer missed the matcher's shortcut. Two of them drew a random tag, in the hope that no program would use it.
A watch is a receive's record on a list of its own, so it shares the receive's admission, cancellation and failure, and matching never meets it. It adds 8 bytes to a busy peer's state. The gain in speed was not measured.

- The detector for ULFM also took verdicts by its receives. It now posts one from any peer at each look, and cancels it at once. It still watches every other rank, which will not hold at 65,536.
- The repairs of Open MPI's windows know ranks and not peers. They still have Open MPI post a receive, and the plug-in turns that into a watch.
