# A quiet endpoint reads its sockets rarely

MPICH keeps its own shared memory, and polls Sennit beside it in every turn of every wait. Each such poll made a system call, unless the loop had found nothing for 30 µs,
which between the messages of one machine it never has. An independent study of 9eaccee6, made by a model, found that reading the socket every 20 µs gave MPICH's ping-pong of 8 bytes a speed of 1.25,
and Open MPI's own shared memory beside Sennit 1.5 to 1.8. It did not measure what the first datagram pays. [A wait in MPI's slots](mpi-collectives.md) polls in the same way.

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

On an idle AMD EPYC of 32 cores, with LTO, old and new took three turns each. The times are in µs.

| | before | after |
|---|---|---|
| MPICH 5.0.2, ping-pong of 8 bytes, one way | 2.25, 1.89, 2.09 | 1.68, 1.45, 1.36 |
| the same with 1 KB | 2.39, 2.30, 2.40 | 2.09, 1.48, 1.44 |
| MPICH's own barrier among 24 ranks | 3.87, 3.11, 3.62 | 2.95, 3.24, 3.43 |
| a datagram to a thread that polls, after 0.5 ms of quiet, median of 150 | 21, 16, 17 | 24, 16, 9 |
| after 3 ms | 11, 11, 18 | 15, 19, 14 |
| after 10 ms | 65, 36, 24 | 35, 43, 43 |

By the rule the first datagram should be 6 µs later on average after 3 ms, and 10 µs after 10 ms. That agrees with these runs, whose noise is as large.
Most of what is left of MPICH's ping-pong is its own `sched_yield`, which it makes over UCX too.
