# A quiet endpoint reads its sockets rarely

MPICH keeps its own shared memory, and polls Sennit beside it in every turn of every wait. Each such poll made a system call, unless the loop had found nothing for 30 µs,
which between the messages of one machine it never has. An independent study of 9eaccee6, made by a model, found that reading the socket every 20 µs gave MPICH's ping-pong of 8 bytes a speed of 1.25,
and Open MPI's own shared memory beside Sennit 1.5 to 1.8. It did not measure what the first datagram pays. [A wait in MPI's slots](shared-slots.md) polls in the same way.

## The rule

A poll that finds nothing, in a tight loop, leaves the sockets alone for a 256th of the time that they have been quiet, and for 20 µs at most. That begins after 2 ms of quiet, at 8 µs.
So a datagram is late by at most 0.4% of the silence before it. The ratio is the one by which a quiet socket was already polled beside a busy transport. A post to a socket, or a sleep, ends the rest.

| other option | why not |
|---|---|
| Rest after any poll that finds nothing, as the study's trial did | A program that polls once, and later once more, could then miss a datagram that lies in the socket. It gains nothing by the rest. |
| Rest in waits too | A waiter has nothing better to do. |
| Rest for as long while shared memory is busy | A quiet socket is then read only in a full pass, every 20 µs, and a rest of that length could make it miss them all. |
| Let a rest run out after a post, as the trial did | The answer would wait for up to 20 µs, which is more than a round trip. |

## Figures

On a busy Zen 5 machine, in five turns, MPICH 5.0.2's ping-pong of 8 bytes took 1.40 to 1.78 µs one way, where it had taken 1.74 to 1.96.
