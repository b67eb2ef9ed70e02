# The tcp provider

Some sites drop all UDP. A transport of its own over TCP could skip our checksums and acknowledgements, but would have to keep the five promises a second time. So `tcp` is a datagram provider, and a
connection is only a cache: closing one loses packets, which the reliability layer repeats. That makes a bound on connections simple, and lets a stalled connection be dropped before TCP's backoff outlasts the deadline.

A crash is found only by the peer timeout, since a reset is no more proof than ICMP is.

## Speed

These are the seconds for 500 steps of the night, as medians and ranges, from `bench/run compare -c sennit:SENNIT_PROVIDERS=shm,tcp ofi-rxm`. The contenders took turns on four cores of a busy
machine, with tuned TCP and without LTO.

| network, hosts x ranks | runs | `tcp` | `tcp;ofi_rxm` | speed | `udp` |
|---|---|---|---|---|---|
| clean, 4 x 1 | 5 | 0.603 (0.584-0.643) | 0.534 (0.532-0.584) | 0.89 | |
| the same, later | 3 | 0.400 (0.398-0.410) | 0.417 (0.381-0.424) | 1.04 | 0.368 |
| clean, 2 x 2 | 3 | 0.553 (0.542-0.577) | 0.590 (0.529-0.599) | 1.07 | 0.494 |
| wire, 4 x 1 | 5 | 1.03 (0.944-1.08) | 0.964 (0.815-1.05) | 0.94 | |
| lossy, 4 x 1 | 3 | 2.62 (2.61-2.67) | 2.90 (2.83-3.42) | 1.11 | 1.13 |
| lossy, 2 x 2 | 3 | 2.77 (2.38-2.84) | 2.83 (2.56-2.95) | 1.02 | 0.985 |

The night as an MPI program, on Open MPI 4 and clean 4 x 1, took 1.22 s (1.11-1.28) over `tcp`, 1.10 s over `udp`, and 0.551 s over Open MPI's own TCP. An earlier set took 1.96 s (1.29-2.62) over `tcp`.
So most of that gap is not the provider's. Open MPI over `tcp;ofi_rxm` crashed in this program.

## A wrong guess

The first benchmark hung, because it named `tcp` only to the ranks, and their launcher listened for UDP. A rank now fails at once if it disagrees with its `sennit run`.
