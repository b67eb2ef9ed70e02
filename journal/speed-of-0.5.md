# The speed of version 0.5

Version 0.5 was meant never to be slower than TCP on a clean network, core for core. **It misses that aim.** Against 06e6643e the night and its patterns gain 11 to 17% without spare cores,
and large reads are 2.6 times as fast. With cores to spare, the two versions' ranges overlap in every case.

## Method

d1a6bff9 ("Sennit" below) and 06e6643e, with the newer benchmarks added to it, were release builds with LTO and default settings, on an AMD EPYC virtual machine of 32 cores that ran nothing else.
The baselines were Debian's Open MPI, UCX and libfabric, and conda-forge's libfabric 2.6 and Open MPI 5, [tuned](rivals.md). Each case ran only the baselines that were expected to do best.
[The page on performance](../docs/performance.md) has the commands and the numbers of steps. The older version took part as `sennit:build=FOLDER`.

Each command ran three times with `-r 1`, nearly three minutes apart and with a fresh seed for the night and its patterns. So the contenders alternated, but always in one order, with Sennit first.
The host was quiet: in the six batches of 74 to 85 s, the virtual cores waited for it (vcpu_wait) for 0.29, 0.35, 0.10, 0.45, 0.11 and 1.10 s.
Even so, the first round on `clean` was slower for everyone. No run that is listed failed or had a wrong byte.

## Against the aims

A speed is the ratio of two medians. "In each round" compares Sennit with whichever baseline was fastest in that round. The shape is 4 x 2, or 2 x 1 for the transfers of 1 MiB, which had no spare cores.

|  | against the best baseline | in each round | 06e6643e against it | Sennit against 06e6643e | aim |
|---|---|---|---|---|---|
| night, `clean` | 1.24 | 1.31, 1.15, 1.24 | 1.19 | 1.04 | 1.4 |
| night, `clean`, no spare cores | 1.22 | 1.14, 1.22, 1.18 | 1.04 | 1.17 | 1.4 |
| night, `wire` | 1.42 | 1.48, 1.41, 1.43 | 1.41 | 1.00 |  |
| night, `lossy` | 4.88 | 3.93, 4.57, 4.94 | 4.71 | 1.04 | 1.15 against 06e6643e |
| night, `shallow` | 1.20 | 1.19, 1.20, 1.18 | 1.19 | 1.01 |  |
| night, `clean`, 3 x 8 | 1.12 | 1.12, 1.10, 1.17 | 1.10 | 1.01 |  |
| phases | 0.83 | 0.82, 0.83, 0.84 | 0.81 | 1.02 | 1.1 |
| phases, no spare cores | 0.84 | 0.84, 0.81, 0.85 | 0.76 | 1.11 | 1.1 |
| all-to-all | 0.75 | 0.75, 0.75, 0.71 | 0.74 | 1.02 | 0.95 |
| all-to-all, no spare cores | 0.79 | 0.81, 0.80, 0.75 | 0.70 | 1.13 | 0.95 |
| send | 1.07 | 0.81, 0.85, 1.07 | 0.74 | 1.45 | 1.0 |
| read | 1.07 | 0.60, 0.90, 1.15 | 0.42 | 2.56 | 1.0 |
| write | 1.15 | 0.75, 0.77, 1.16 | 0.73 | 1.58 | 1.0 |

The large transfers reach their aim by the medians, but lose two rounds of three, so we do not count it as shown.
On `wire` the lead is smaller than the 1.68 of [version 0.3](third-version-speed.md), and at 3 x 8 smaller than its 1.25. Those were measured on another machine, and 0.3 did not run here.

## Every run

Seconds:

|  | Sennit | 06e6643e | Open MPI over TCP | Open MPI over UCX | `tcp;ofi_rxm` 1.17 | `tcp;ofi_rxm` 2.6 | libfabric `net` |
|---|---|---|---|---|---|---|---|
| night, `clean` | 0.750, 0.655, 0.657 | 0.885, 0.664, 0.684 | 1.064, 0.756, 0.816 | 1.997, 1.472, 1.491 | 0.979, 0.833, 0.812 | 1.027, 0.757, 0.832 |  |
| night, `clean`, no spare cores | 0.734, 0.684, 0.658 | 0.889, 0.799, 0.796 | 0.834, 0.877, 0.776 |  | 0.898, 0.858, 0.896 | 0.948, 0.836, 0.804 |  |
| night, `wire` | 0.669, 0.636, 0.628 | 0.707, 0.639, 0.597 | 0.988, 0.899, 0.900 |  | 1.192, 0.929, 1.030 | 1.213, 1.090, 1.105 |  |
| night, `lossy` | 0.428, 0.358, 0.356 | 0.437, 0.338, 0.371 | 1.683, 1.748, 1.760 |  | 1.805, 1.635, 1.843 | 1.889, 2.065, 1.920 |  |
| night, `shallow` | 0.853, 0.860, 0.888 | 0.872, 0.843, 0.867 | 1.016, 1.073, 1.045 |  | 1.108, 1.061, 1.066 | 1.012, 1.035, 1.046 |  |
| night, `clean`, 3 x 8 | 1.287, 1.306, 1.259 | 1.263, 1.302, 1.440 | 1.535, 1.656, 1.473 |  | 1.438, 1.438, 1.594 | 1.536, 1.438, 1.507 |  |
| phases | 0.550, 0.522, 0.509 | 0.554, 0.533, 0.520 |  | 0.456, 0.432, 0.428 |  | 0.506, 0.491, 0.488 | 0.451, 0.442, 0.438 |
| phases, no spare cores | 0.512, 0.510, 0.511 | 0.565, 0.556, 0.594 |  | 0.428, 0.418, 0.433 |  | 0.468, 0.469, 0.482 | 0.431, 0.413, 0.441 |
| all-to-all | 0.612, 0.526, 0.511 | 0.620, 0.511, 0.538 |  | 0.483, 0.419, 0.364 |  | 0.469, 0.428, 0.433 | 0.457, 0.396, 0.362 |
| all-to-all, no spare cores | 0.453, 0.483, 0.462 | 0.571, 0.524, 0.501 |  | 0.368, 0.385, 0.348 |  | 0.405, 0.409, 0.385 | 0.367, 0.394, 0.357 |

The 99th-percentile step, in milliseconds:

|  | Sennit | 06e6643e | Open MPI over TCP | Open MPI over UCX | `tcp;ofi_rxm` 1.17 | `tcp;ofi_rxm` 2.6 | libfabric `net` |
|---|---|---|---|---|---|---|---|
| night, `clean` | 2.70, 2.42, 2.57 | 3.57, 2.36, 2.75 | 4.73, 2.81, 3.08 | 5.34, 3.82, 4.00 | 3.29, 3.04, 2.54 | 3.36, 2.47, 2.75 |  |
| night, `clean`, no spare cores | 3.10, 2.86, 2.28 | 4.04, 3.21, 3.20 | 2.97, 3.30, 2.93 |  | 3.37, 2.43, 3.03 | 3.54, 2.85, 2.61 |  |
| night, `wire` | 5.39, 5.57, 5.21 | 6.07, 5.26, 5.52 | 12.17, 12.43, 11.03 |  | 12.79, 11.94, 15.22 | 16.32, 15.69, 15.03 |  |
| night, `lossy` | 7.30, 5.87, 5.43 | 6.63, 5.90, 6.20 | 48.00, 55.85, 68.96 |  | 59.61, 40.13, 60.30 | 95.94, 92.06, 66.59 |  |
| night, `shallow` | 38.26, 38.98, 40.34 | 39.76, 40.80, 40.15 | 61.20, 42.78, 42.54 |  | 43.92, 43.32, 42.32 | 42.08, 41.08, 41.54 |  |
| night, `clean`, 3 x 8 | 5.95, 7.26, 7.11 | 6.65, 7.65, 8.50 | 8.71, 8.75, 7.54 |  | 6.36, 6.44, 7.55 | 6.38, 6.41, 6.22 |  |
| phases | 2.34, 2.20, 2.16 | 2.47, 2.39, 2.15 |  | 1.92, 1.87, 1.74 |  | 2.15, 2.07, 2.00 | 1.82, 1.83, 1.81 |
| phases, no spare cores | 2.18, 2.28, 2.17 | 2.50, 2.51, 2.72 |  | 1.80, 1.81, 1.87 |  | 1.92, 1.90, 2.50 | 1.77, 1.69, 1.77 |
| all-to-all | 3.43, 2.92, 2.76 | 3.98, 2.74, 2.90 |  | 3.22, 2.40, 2.09 |  | 2.73, 2.51, 2.98 | 2.88, 2.17, 2.20 |
| all-to-all, no spare cores | 2.61, 2.73, 2.49 | 3.12, 2.87, 2.69 |  | 2.05, 2.22, 2.02 |  | 2.14, 2.14, 2.17 | 2.24, 2.39, 2.04 |

Transfers of 1 MiB, in milliseconds for a GB:

|  | Sennit | 06e6643e | Open MPI over TCP | `tcp;ofi_rxm` 2.6 |
|---|---|---|---|---|
| send | 432, 280, 308 | 465, 297, 446 | 350, 317, 331 | 365, 239, 370 |
| read | 446, 298, 300 | 884, 728, 769 | 320, 268, 345 | 269, 409, 349 |
| write | 449, 274, 292 | 473, 462, 324 | 336, 263, 339 | 348, 211, 431 |

## What was not measured

The batches' time limit was too tight for the MPI programs, which came last. The stencil gave no figure, and the solver finished one round of three, on `clean` at 4 x 1.
An iteration took 130 µs over Sennit, 138 with buffered sends, 129 over 06e6643e, 127 over TCP, 113 over UCX, and 102 with Open MPI 5 over UCX: a speed of 0.78, where the aim is 1.0.
One run is too few to replace the figures of version 0.3.

LAMMPS, GROMACS, the night through libfabric, large transfers with spare cores, a remote read of a computing rank, and the other networks at 3 x 8 were not run.
