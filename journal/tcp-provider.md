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

## On a quiet machine, with all UDP dropped

Those figures for MPI misled in two ways. The cores were shared, which varies a polling MPI's time severalfold on any transport. And the rival was not `tcp;ofi_rxm`, which does run the program
if it is given the components that Sennit gets, among them `osc/pt2pt`. It is now the contender `mpi-rxm`. These are medians and ranges of three rotating rounds on an idle machine of 32 cores, with LTO; the solver and the stencil had two.

    sudo bench/run compare -n no-udp -s 4x1 4x2 -r 3 --steps 300 -c sennit ofi-rxm sennit-mpi mpi-rxm sennit-mpich mpich-rxm
    sudo bench/run mpi solver stencil -n no-udp -r 2 -c sennit-mpi mpi-rxm

| | shape | `tcp` | `tcp;ofi_rxm` | speed |
|---|---|---|---|---|
| the night, s | 4 x 1 | 0.383 (0.365-0.385) | 0.356 (0.346-0.412) | 0.93 |
| | 4 x 2 | 0.483 (0.475-0.524) | 0.499 (0.495-0.506) | 1.03 |
| with `--survive`, in two later runs | 4 x 2 | 0.501 (0.499-0.503) | as above | 1.00 |
| through MPICH 5.0 | 4 x 1 | 0.399 (0.384-0.409) | 0.360 (0.345-0.363) | 0.90 |
| | 4 x 2 | 0.522 (0.515-0.554) | 0.433 (0.424-0.452) | 0.83 |
| through Open MPI 4.1.4 | 4 x 1 | 0.565 (0.500-0.646) | 0.440 (0.422-0.465) | 0.78 |
| | 4 x 2 | 0.770 (0.731-0.797) | 0.611 (0.570-0.616) | 0.79 |
| the same with buffered sends | 4 x 1 | 0.445 (0.415-0.497) | 0.440 | 0.99 |
| its solver, µs | 4 x 1 | 181 (178-184) | 175 (161-189) | 0.97 |
| its stencil, µs | 4 x 1 | 1,512 (1,490-1,534) | 1,267 (1,252-1,283) | 0.84 |

The gap that is left under Open MPI 4.1.4 is the price of P1, and not the provider's: buffered sends close it, and cut the packets for each operation from 1.56 to 1.28. That version injects no non-blocking send,
so each small one waits for its delivery ACK. Open MPI's own TCP took 0.373 s at 4 x 1, against which the speed is 0.66.
Open MPI 5 has no `osc/pt2pt`, and the night did not start there on `tcp;ofi_rxm`. It took 0.857 s (0.768-0.879) over `tcp`, and 0.883 s (0.818-0.899) over that MPI's own TCP.

A second such machine gave 0.78 for Open MPI 4 at 4 x 2 again, and 0.99 with buffered sends. Raising `osc_pt2pt_buffer_size` to 128 KiB gained nothing there (0.713 s against 0.712).

`tcp;ofi_rxm` has no recovery to compare with. Eight killed ranks at 4 x 1, on busy cores, cost a median of 0.17 s and at most 0.21 s over `tcp`, and 0.16 s and 0.17 s over `udp` (`bench/run survive --profile no-udp --kinds killed_rank`).

## All-to-all

When bundles came, `all_to_all` began to go directly among up to four machines. `tcp` has no bundles, so it now keeps to the gateways. The setting `SENNIT_BUNDLES` cannot decide this, since ranks
that differed in it would choose different algorithms. These are µs for a call, from three rounds on the same machine; commit cfbcfc39 has both ways.

| shape | block | directly | through gateways |
|---|---|---|---|
| 4 x 2 | 1 KB | 167 (162-199) | 113 (106-129) |
| 3 x 8 | 64 B | 497 (463-510) | 136 (136-140) |
| 3 x 8 | 1 KB | 385 (383-401) | 318 (302-330) |

## A wrong guess

The first benchmark hung, because it named `tcp` only to the ranks, and their launcher listened for UDP. A rank now fails at once if it disagrees with its `sennit run`.
