# A short path over datagrams

**The problem.** Under Open MPI a small send and its receive took 11,750 instructions over UDP, where Open MPI's own TCP takes 3,420. Half were in the
reliability layer. No line stood out: every packet updated the round trip, the queueing delay, the loss classifier, the grants, the proof of life, the rate
contract and the machine's notes on paths, and every call asked seven timers for their deadlines.

**The choice** is TCP's header prediction. The commonest packet is a whole turn: all that its sender had, under an ACK frame that reports no gap and asks for
nothing. It says nothing about the path that the packet before it did not. So the general path takes one packet of a session in each millisecond, learns from
it, and predicts that the session stays so. Until then such packets only move the two streams on (5d0ba04). A post may also push its record into the
session's stream, which spares the transport the pulling (6f4f789). Unlike shared memory, that leaves a `transmit` due, so that posts can still share a packet.
The packets are the same on either path. Loss ends the prediction, and encrypted sessions are never predicted.

| `bench/run instructions -c mpi-udp` | cb1e891 | 029b97a | fcf6c89 | Open MPI's TCP |
|---|---|---|---|---|
| instructions for a send and its receive | 13,286 | 12,089 | 6,540 | 3,420 |
| system calls | 5 | 3 | 2 | 4 |
| clock readings | 9 | 10 | 6 | 2 |
| instructions for an empty poll | 1,144 | 789 | 562 | 648 |

The MPI solver's iteration on `clean` became 8% shorter at 4 x 1 and 17% at 4 x 2. The night, which is mostly bulk, did not change
([third-version-speed.md](third-version-speed.md)).

**The destination of bulk** is prefetched for writing, a page ahead of the copy. Without that, on Intel, the night is 3.4% slower and the all-to-all 5.9%.
