# The speed of version 0.5

Version 0.5 was meant never to be slower than TCP on a clean network, core for core. **It misses that aim, and every numerical aim in the table below.** Of those cases only the stencil is faster than on 06e6643e beyond the ranges.
The lone message of 8 bytes was 3% slower beyond the ranges on one machine, and not slower on a second. The gains of this version lie in [large transfers](lanes.md#results) and [small messages among dense machines](bundles.md#results).

## Method

6a8c8bc2 ("Sennit" below), which has lanes and bundles, and 06e6643e, with the newer benchmarks added to it, were release builds with LTO and default settings. They ran on two AMD EPYC virtual machines of 32 cores that ran nothing else.
The second machine ran the MPI programs and the rows that name it. The baselines were Debian's Open MPI, UCX and libfabric, and conda-forge's libfabric 2.6 and Open MPI 5, [tuned](rivals.md). Each case ran only those that were expected to do best.
[The page on performance](../docs/performance.md) has equivalent commands and the numbers of steps. The scripts that ran are `bench/trial.py` and `bench/trial-build` in 175a4c99.

There were four rounds, and who went first in a case rotated. The seeds were 230979, 679712, 600682 and 918692, and on the second machine 972108, 33110, 784363 and 102884.
The virtual cores waited for the host for 0.8, 2.5, 4.6 and 0.4 s in rounds of 140 s, and on the second machine for 9.5, 0.2, 0.1 and 0.2 s in rounds of 90 s. So that machine's first round was disturbed, and it is counted all the same.
No run failed or had a wrong byte, and each MPI program gave one answer over all contenders of a round.

## Against the aims

A speed is the ratio of two medians. "In each round" compares Sennit with whichever baseline was fastest in that round. The patterns ran at 4 x 2 and the MPI programs at 4 x 1, unless the row says otherwise.

|  | against the best baseline | in each round | 06e6643e against it | Sennit against 06e6643e | aim |
|---|---|---|---|---|---|
| night, `clean` | 1.05 | 1.16, 0.96, 1.17, 1.03 | 1.07 | 0.98 | 1.4 |
| night, `clean`, second machine | 1.35 | 0.66, 1.24, 1.22, 1.47 | 1.18 | 1.14 | 1.4 |
| night, `clean`, no spare cores | 1.21 | 1.07, 1.19, 1.23, 1.24 | 1.13 | 1.07 | 1.4 |
| night, `wire` | 1.68 | 1.69, 1.55, 1.92, 1.52 | 1.60 | 1.05 |  |
| night, `lossy` | 4.68 | 4.56, 4.49, 4.76, 4.89 | 4.58 | 1.02 | 1.15 against 06e6643e |
| night, `shallow` | 1.22 | 1.18, 1.23, 1.26, 1.25 | 1.23 | 0.99 |  |
| night, `clean`, 3 x 8 | 1.11 | 1.05, 1.29, 1.10, 1.04 | 1.08 | 1.02 | 1.5 |
| night, `clean`, 2 x 14 | 1.19 | 1.16, 1.25, 1.03, 1.23 | 1.06 | 1.12 | 1.5 |
| phases | 0.82 | 0.82, 0.83, 0.80, 0.82 | 0.81 | 1.02 | 1.1 |
| phases, no spare cores | 0.81 | 0.84, 0.80, 0.86, 0.79 | 0.78 | 1.03 | 1.1 |
| all-to-all | 0.71 | 0.72, 0.69, 0.68, 0.66 | 0.73 | 0.98 | 0.95 |
| all-to-all, no spare cores | 0.74 | 0.74, 0.64, 0.69, 0.74 | 0.69 | 1.07 | 0.95 |
| all-to-all, second machine |  |  |  | 0.94 |  |
| solver, 4 x 1, µs | 0.77 | 0.69, 0.70, 0.92, 0.81 | 0.79 | 0.98 | 1.0 |
| solver, 4 x 2, µs | 0.76 | 0.72, 0.83, 0.69, 0.73 | 0.77 | 0.99 | 1.0 |
| stencil, µs | 0.91 | 0.91, 0.93, 0.83, 0.86 | 0.70 | 1.29 | 1.0 |
| LAMMPS, s | 0.96 | 1.02, 0.88, 0.74, 0.99 | 0.83 | 1.15 | 1.0 |
| GROMACS, s | 0.82 | 0.83, 0.81, 0.75, 0.88 | 0.78 | 1.04 | 1.0 |
| 8 bytes one way, µs | 1.17 | 1.16, 0.94, 0.98, 1.18 | 1.20 | 0.97 | no slower than before |
| 8 bytes one way, µs, second machine |  |  |  | 1.04 | no slower than before |
| fetch-and-add, µs | 0.97 | 0.95, 0.98, 0.76, 1.07 | 0.99 | 0.98 |  |
| 8-byte messages, million/s | 16.30 | 16.66, 14.16, 13.70, 17.09 | 17.02 | 0.96 |  |
| 4 KiB messages, million/s | 5.96 | 6.43, 4.46, 5.97, 5.93 | 5.96 | 1.00 |  |

The night on `clean` has a speed of 1.05 on one machine and 1.35 on the other, with the same code. A difference of a tenth between two sets therefore shows nothing.

## Bundles and lanes

|  | default | bundles off | one lane |
|---|---|---|---|
| night, `clean` | 0.704 (0.603-0.761) | 0.641 (0.599-0.693) |  |
| night, `clean`, second machine | 0.590 (0.588-1.55) | 0.663 (0.597-0.865) | 0.654 (0.632-0.952) |
| night, `clean`, no spare cores | 0.648 (0.642-0.673) | 0.647 (0.589-0.692) |  |
| night, `clean`, 3 x 8 | 1.21 (1.08-1.27) | 1.14 (1.08-1.25) |  |
| night, `clean`, 2 x 14 | 1.23 (1.11-1.42) | 1.22 (1.19-1.28) |  |
| all-to-all, second machine | 0.538 (0.455-0.609) | 0.479 (0.459-0.511) | 0.481 (0.452-0.515) |
| 8 bytes one way, µs, second machine | 7.81 (7.70-9.85) | 8.54 (8.34-8.85) | 8.54 (7.74-9.70) |

All these ranges overlap. But the all-to-all's median is behind 06e6643e's on both machines, by 2 and 6%, and either switch brings it back. Without bundles the night's median is better in two cases of five by 6 to 10%, and worse in one by 12%.
**Both sets precede 6e6251aa,** after which an endpoint that has just sent bulk makes no bundles.
A third machine timed a78baf15, which has that change, in four quiet rounds on `clean` (seeds 808888, 587949, 829872 and 228836; the script is in 90dd67da). Bundles on and off are now within 4% of each other. These are seconds.

| | default | bundles off | `tcp;ofi_rxm` 1.17 | speed |
|---|---|---|---|---|
| night | 0.654, 0.612, 0.660, 0.578 | 0.658, 0.638, 0.580, 0.585 | 0.944, 0.902, 0.777, 0.746 | 1.33 |
| night, 3 x 8 | 1.181, 1.111, 1.168, 1.106 | 1.223, 1.120, 1.030, 1.205 | 1.581, 1.256, 1.280, 1.486 | 1.21 |
| all-to-all | 0.511, 0.458, 0.477, 0.453 | 0.514, 0.478, 0.485, 0.464 | | |

## Every run

The patterns are in seconds, and their 99th-percentile steps in milliseconds. The 99th percentiles of the lone message are in microseconds.

| case | contender | the runs, in order | their 99th percentiles |
|---|---|---|---|
| night, `clean` | Sennit | 0.6861, 0.7611, 0.6029, 0.7226 | 2.235, 2.556, 2.06, 2.701 |
|  | 06e6643e | 0.7265, 0.649, 0.6536, 0.7378 | 2.959, 2.468, 2.258, 2.559 |
|  | bundles off | 0.6776, 0.6043, 0.5989, 0.6932 | 2.059, 2.268, 2.279, 2.513 |
|  | Open MPI over TCP | 0.7979, 0.7697, 0.8372, 0.7867 | 2.994, 2.809, 3.219, 2.737 |
|  | `tcp;ofi_rxm` 1.17 | 0.8322, 0.727, 0.7061, 0.7473 | 2.666, 2.274, 2.264, 2.394 |
|  | `tcp;ofi_rxm` 2.6 | 0.8018, 0.8948, 0.84, 0.7607 | 2.681, 3.573, 2.566, 2.418 |
| night, `clean`, second machine | Sennit | 1.553, 0.5881, 0.5914, 0.5891 | 9.115, 1.982, 2.254, 1.892 |
|  | 06e6643e | 1.155, 0.6572, 0.6124, 0.694 | 6.783, 2.769, 2.422, 2.198 |
|  | bundles off | 0.8645, 0.5968, 0.6355, 0.6911 | 3.409, 2.052, 2.531, 2.593 |
|  | one lane | 0.9516, 0.6728, 0.6317, 0.6353 | 4.033, 2.036, 2.227, 2.547 |
|  | encrypted | 1.338, 0.9313, 0.991, 1.142 | 5.429, 3.29, 3.503, 4.826 |
|  | `tcp;ofi_rxm` 1.17 | 1.024, 0.7283, 0.7237, 0.8646 | 4.083, 2.298, 2.261, 2.846 |
| night, `clean`, no spare cores | Sennit | 0.6727, 0.6547, 0.6421, 0.6418 | 2.554, 2.742, 2.123, 2.264 |
|  | 06e6643e | 0.7255, 0.7568, 0.6627, 0.6543 | 2.5, 2.481, 2.334, 2.238 |
|  | bundles off | 0.5891, 0.6813, 0.6923, 0.6135 | 1.978, 2.149, 2.635, 2.067 |
|  | Open MPI over TCP | 0.7165, 0.777, 0.7901, 0.7949 | 2.415, 2.826, 2.778, 2.831 |
|  | `tcp;ofi_rxm` 2.6 | 0.8535, 0.8826, 0.8355, 0.8697 | 2.969, 2.79, 2.637, 2.795 |
| night, `wire` | Sennit | 0.5936, 0.5783, 0.5049, 0.6617 | 5.478, 4.789, 4.619, 5.57 |
|  | 06e6643e | 0.664, 0.6299, 0.5211, 0.6001 | 5.562, 4.989, 4.793, 5.486 |
|  | Open MPI over TCP | 1.049, 0.9445, 0.9708, 1.004 | 17.38, 12.32, 11.81, 11.13 |
|  | `tcp;ofi_rxm` 1.17 | 1.002, 0.8968, 0.9701, 1.027 | 13.22, 9.381, 11.96, 17.04 |
| night, `lossy` | Sennit | 0.3744, 0.3785, 0.3223, 0.3534 | 6.332, 6.48, 6.028, 6.257 |
|  | 06e6643e | 0.3779, 0.3656, 0.3306, 0.3938 | 6.657, 6.585, 5.727, 6.554 |
|  | Open MPI over TCP | 1.852, 1.812, 1.768, 1.729 | 51.88, 60.71, 92.15, 86.45 |
|  | `tcp;ofi_rxm` 1.17 | 1.708, 1.699, 1.533, 1.879 | 56.04, 46.15, 40.09, 94.05 |
| night, `shallow` | Sennit | 0.867, 0.8742, 0.8249, 0.8372 | 41.29, 40.02, 40.41, 38.59 |
|  | 06e6643e | 0.8649, 0.8703, 0.8269, 0.8243 | 38.59, 39.64, 39.58, 39.27 |
|  | Open MPI over TCP | 1.023, 1.075, 1.041, 1.045 | 43.12, 44.38, 44.18, 42.48 |
|  | `tcp;ofi_rxm` 2.6 | 1.05, 1.079, 1.055, 1.044 | 46.59, 42.74, 43.97, 43.2 |
| night, `clean`, 3 x 8 | Sennit | 1.27, 1.082, 1.223, 1.202 | 7.002, 6.002, 6.173, 5.558 |
|  | 06e6643e | 1.232, 1.31, 1.246, 1.155 | 7.695, 7.519, 6.968, 6.671 |
|  | bundles off | 1.106, 1.249, 1.167, 1.079 | 6.122, 6.861, 5.986, 5.821 |
|  | Open MPI over TCP | 1.341, 1.391, 1.46, 1.302 | 7.328, 7.631, 7.467, 6.54 |
|  | `tcp;ofi_rxm` 1.17 | 1.506, 1.433, 1.401, 1.399 | 6.269, 6.181, 5.806, 6.028 |
|  | `tcp;ofi_rxm` 2.6 | 1.331, 1.494, 1.35, 1.251 | 5.698, 7.122, 5.904, 5.079 |
| night, `clean`, 2 x 14 | Sennit | 1.27, 1.181, 1.415, 1.11 | 7.049, 6.013, 7.562, 5.366 |
|  | 06e6643e | 1.405, 1.289, 1.412, 1.346 | 8.269, 7.589, 7.822, 7.493 |
|  | bundles off | 1.28, 1.188, 1.229, 1.218 | 7.087, 6.276, 6.834, 6.328 |
|  | Open MPI over TCP | 1.477, 1.472, 1.453, 1.431 | 8.016, 7.531, 7.211, 7.615 |
|  | `tcp;ofi_rxm` 1.17 | 1.793, 1.729, 1.889, 1.506 | 20.13, 23.62, 24.11, 6.524 |
|  | `tcp;ofi_rxm` 2.6 | 1.585, 1.61, 1.822, 1.368 | 7.132, 6.626, 7.707, 6.132 |
| phases | Sennit | 0.5269, 0.5211, 0.5226, 0.5174 | 2.192, 2.322, 2.145, 2.2 |
|  | 06e6643e | 0.5105, 0.5388, 0.5525, 0.5235 | 2.149, 2.231, 2.368, 2.248 |
|  | Open MPI over UCX | 0.4416, 0.4345, 0.4184, 0.422 | 1.815, 1.937, 1.723, 1.826 |
|  | libfabric `net` | 0.4305, 0.4435, 0.4243, 0.4418 | 1.77, 1.863, 1.786, 1.812 |
| phases, no spare cores | Sennit | 0.5133, 0.5316, 0.4805, 0.5234 | 2.123, 2.287, 1.99, 2.238 |
|  | 06e6643e | 0.5517, 0.5391, 0.5249, 0.5294 | 2.568, 2.22, 2.159, 3.21 |
|  | Open MPI over UCX | 0.4309, 0.4229, 0.4114, 0.4135 | 1.771, 1.768, 1.786, 1.727 |
|  | libfabric `net` | 0.4482, 0.433, 0.4342, 0.4285 | 1.92, 1.787, 1.943, 1.782 |
| all-to-all | Sennit | 0.502, 0.5002, 0.499, 0.5382 | 2.816, 3.089, 2.916, 3.014 |
|  | 06e6643e | 0.4956, 0.5069, 0.437, 0.4826 | 2.628, 2.867, 2.386, 2.656 |
|  | Open MPI over UCX | 0.3699, 0.3472, 0.3667, 0.3659 | 1.952, 1.911, 2.101, 2.048 |
|  | libfabric `net` | 0.3601, 0.3806, 0.3403, 0.3539 | 1.934, 2.061, 1.744, 1.92 |
| all-to-all, no spare cores | Sennit | 0.472, 0.5651, 0.473, 0.492 | 3.201, 3.166, 2.919, 3.103 |
|  | 06e6643e | 0.5408, 0.4885, 0.4534, 0.57 | 2.844, 2.931, 2.754, 2.905 |
|  | Open MPI over UCX | 0.373, 0.3631, 0.35, 0.4091 | 2.099, 2.152, 1.992, 2.363 |
|  | libfabric `net` | 0.3515, 0.3596, 0.3258, 0.3637 | 1.879, 2.117, 2.072, 1.966 |
| all-to-all, second machine | Sennit | 0.5718, 0.4553, 0.6092, 0.504 | 2.993, 2.645, 4.474, 3.073 |
|  | 06e6643e | 0.511, 0.5236, 0.4605, 0.502 | 2.803, 2.881, 2.751, 2.927 |
|  | bundles off | 0.4943, 0.4591, 0.5108, 0.4627 | 2.779, 2.462, 3.1, 2.773 |
|  | one lane | 0.4824, 0.4519, 0.5153, 0.4794 | 2.489, 2.599, 2.898, 2.652 |
| solver, 4 x 1, µs | Sennit | 162.8, 176.7, 129, 138.7 |  |
|  | buffered sends | 135.2, 135.2, 130.3, 133.3 |  |
|  | Sennit under Open MPI 5 | 144.8, 137, 117.7, 145.3 |  |
|  | 06e6643e | 158, 148.5, 145.6, 130.3 |  |
|  | Open MPI over TCP | 138.9, 135.1, 127.4, 130 |  |
|  | Open MPI over UCX | 112.7, 127.8, 119.9, 112.4 |  |
|  | Open MPI 5 over UCX | 118.4, 124, 118.1, 134.6 |  |
| solver, 4 x 2, µs | Sennit | 233.3, 163.9, 180.1, 162 |  |
|  | buffered sends | 196.2, 140.1, 139.2, 137 |  |
|  | 06e6643e | 248.3, 166.5, 171.8, 167.1 |  |
|  | Open MPI over UCX | 167.7, 135.9, 125.1, 118.4 |  |
| stencil, µs | Sennit | 1204, 1083, 1210, 1305 |  |
|  | buffered sends | 1214, 1362, 1215, 1686 |  |
|  | 06e6643e | 1473, 1595, 1530, 1854 |  |
|  | Open MPI over TCP | 1197, 1323, 1004, 1600 |  |
|  | Open MPI over UCX | 1094, 1003, 1093, 1283 |  |
|  | Open MPI 5 over UCX | 1430, 1016, 1149, 1128 |  |
| LAMMPS, s | Sennit | 0.9238, 0.8798, 1.181, 0.9786 |  |
|  | buffered sends | 0.9378, 0.8435, 1.097, 0.9168 |  |
|  | 06e6643e | 1.1, 0.8864, 1.092, 1.144 |  |
|  | Open MPI over UCX | 0.944, 0.7718, 0.8737, 0.9678 |  |
| GROMACS, s | Sennit | 3.219, 2.864, 3.154, 2.934 |  |
|  | buffered sends | 2.849, 2.862, 2.752, 3.217 |  |
|  | 06e6643e | 3.393, 2.871, 3.27, 3.075 |  |
|  | Open MPI over UCX | 2.66, 2.322, 2.376, 2.59 |  |
| 8 bytes one way, µs | Sennit | 8.586, 8.511, 8.957, 8.496 | 11.93, 15.95, 18.61, 12.46 |
|  | 06e6643e | 8.251, 8.345, 7.594, 8.37 | 13.43, 13.53, 14.18, 14.96 |
|  | Open MPI over TCP | 9.998, 8.02, 9.949, 10.06 | 15.3, 13.05, 15.94, 16.52 |
|  | `tcp;ofi_rxm` 1.17 | 10.91, 11.18, 8.761, 10.91 | 17.18, 21.76, 14.76, 17.32 |
| 8 bytes one way, µs, second machine | Sennit | 7.82, 7.695, 8.581, 7.77, 7.804, 8.546, 7.715, 9.854 | 14.63, 10.71, 14.87, 15.36, 14.54, 18.04, 15.88, 20.21 |
|  | 06e6643e | 7.674, 7.348, 8.772, 9.173, 7.729, 7.689, 8.566, 10.11 | 13.67, 10.85, 13.9, 17.43, 15.44, 16.24, 16.93, 20.43 |
|  | bundles off | 8.626, 8.461, 8.847, 8.531, 8.716, 8.336, 8.541, 8.335 | 16.53, 12.58, 30.48, 16.28, 19.1, 14.11, 13.18, 13.38 |
|  | one lane | 9.703, 8.526, 8.556, 7.764, 8.596, 7.744, 8.49, 9.678 | 19.63, 18.6, 14.52, 11.92, 17.6, 13.34, 17.94, 18.28 |
| fetch-and-add, µs | Sennit | 17, 16.36, 21.57, 16.28 |  |
|  | 06e6643e | 16.11, 16.73, 14.88, 18.82 |  |
|  | Open MPI over TCP | 16.14, 16.06, 16.3, 20.33 |  |
|  | `tcp;ofi_rxm` 1.17 | 22.39, 17.97, 17.89, 17.44 |  |
| 8-byte messages, million/s | Sennit | 2.162, 1.994, 2.065, 2.126 |  |
|  | 06e6643e | 2.405, 1.985, 2.196, 2.181 |  |
|  | Open MPI over TCP | 0.1162, 0.1408, 0.1165, 0.1156 |  |
|  | `tcp;ofi_rxm` 1.17 | 0.1298, 0.1273, 0.1507, 0.1244 |  |
| 4 KiB messages, million/s | Sennit | 0.4622, 0.4985, 0.4883, 0.4917 |  |
|  | 06e6643e | 0.4927, 0.4889, 0.4914, 0.4799 |  |
|  | Open MPI over TCP | 0.07184, 0.1118, 0.08141, 0.08297 |  |
|  | `tcp;ofi_rxm` 1.17 | 0.06633, 0.06526, 0.08179, 0.06467 |  |

## What was not measured

The other networks at 3 x 8, the MPI programs under loss or without spare cores, hpcc, the night through libfabric, one host, Sennit's own collectives, recoveries and broken paths were not run, and nor was the first version, dc94c9b.

## Before lanes and bundles

In this earlier set the night and its patterns gained 11 to 17% against 06e6643e without spare cores, and large reads were 2.6 times as fast. The later set shows only 3 to 7% for the first gain, within the ranges.

### Method of the earlier set

d1a6bff9 ("Sennit" below) and 06e6643e, with the newer benchmarks added to it, were release builds with LTO and default settings, on an AMD EPYC virtual machine of 32 cores that ran nothing else.
The baselines were Debian's Open MPI, UCX and libfabric, and conda-forge's libfabric 2.6 and Open MPI 5, [tuned](rivals.md). Each case ran only the baselines that were expected to do best.
The numbers of steps were as above. The older version took part as `sennit:build=FOLDER`.

Each command ran three times with `-r 1`, nearly three minutes apart and with a fresh seed for the night and its patterns. So the contenders alternated, but always in one order, with Sennit first.
The host was quiet: in the six batches of 74 to 85 s, the virtual cores waited for it (vcpu_wait) for 0.29, 0.35, 0.10, 0.45, 0.11 and 1.10 s.
Even so, the first round on `clean` was slower for everyone. No run that is listed failed or had a wrong byte.

### Its figures against the aims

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

### Its runs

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

### What it did not measure

The batches' time limit was too tight for the MPI programs, which came last. The stencil gave no figure, and the solver finished one round of three, on `clean` at 4 x 1.
An iteration took 130 µs over Sennit, 138 with buffered sends, 129 over 06e6643e, 127 over TCP, 113 over UCX, and 102 with Open MPI 5 over UCX: a speed of 0.78, where the aim is 1.0.
One run is too few to replace the figures of version 0.3.

LAMMPS, GROMACS, the night through libfabric, large transfers with spare cores, a remote read of a computing rank, and the other networks at 3 x 8 were not run.
