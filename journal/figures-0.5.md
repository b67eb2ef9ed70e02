# The figures of release 0.5

**The problem.** The published figures came from several commits and machines, and most rows had met only one baseline, of Debian's age. We measured them again on 091e0f89, on one machine, by `bench/published`, and dropped the rows of an earlier data path.
The only later change to the product is a refusal at the start of a job under ULFM.

**Today's baselines are faster than those that we had published against.** Open MPI 5 over UCX 1.22 draws level with the night on dense machines, where we had claimed 1.1 to 1.2. MPICH 5 has the fastest barrier, which takes ours from 2.6 to 1.6.
We had guessed that UCX could be left out, since 1.13 was the slowest of all on the night.

## Method

The machines were virtual, with 32 cores of an AMD EPYC (family 25, model 1), Linux 6.18, and nothing else running. Their hosts were shared. Each version was built as its own documents say, and had its default settings.

| version | encrypts | by |
|---|---|---|
| 0.5 (091e0f89) | yes | AEGIS-128L, by VAES with AVX2 |
| 9eaccee6 | yes | AES-256-GCM, by OpenSSL 3.0, since its README does not install ipsec-mb |
| the first version (dc94c9b5) | no | |

**The versions' nights do the same work.** With one seed at 4 x 2, all three and two baselines reported 397,709,285 bytes, 13,135 messages, 800 each of reads, writes and atomics, and 33,783,907 ns of computing. They agreed at 3 x 8 too.
The code that fills and checks the buffers has not changed.

Contenders have the names of `bench/run`. "5" means `:latest`: Open MPI 5.0.11, UCX 1.22 and libfabric 2.6. MPICH is 5.0.2. PETSc ran CG on a Laplacian of 48³ points, and Devito a migration of 300 x 300, as in [applications.md](applications.md).

## Choosing the baselines

These are seconds in one run of each, on 80c194a9. "Over" is a run that had not ended after 10 s, which we did not trace.

| | 4 x 2 | 3 x 8 | 2 x 14 | `wire` | `lossy` | all-to-all | phases |
|---|---|---|---|---|---|---|---|
| Sennit | 0.608 | 0.749 | 0.683 | 0.471 | 0.317 | 0.495 | 0.528 |
| 9eaccee6 | 1.091 | 1.211 | 1.168 | 0.663 | 0.520 | | |
| dc94c9b5 | 1.245 | 1.325 | 1.163 | 0.918 | 0.684 | | |
| mpi-tcp | 0.802 | 0.796 | 0.868 | 0.769 | 1.859 | 0.414 | 0.460 |
| mpi-ucx | 1.350 | 2.918 | 2.307 | 1.208 | 2.667 | 0.411 | 0.427 |
| ofi-rxm | 0.711 | 0.830 | 1.174 | 0.973 | 1.731 | 0.403 | 0.473 |
| ofi-net-rxm | 0.911 | 1.037 | 1.012 | 0.985 | 1.984 | 0.434 | 0.510 |
| ofi-net, which has no atomics | | | | | | 0.395 | 0.427 |
| mpi-tcp 5 | over | over | over | over | 4.620 | 0.398 | 0.449 |
| mpi-ucx 5 | 0.679 | 0.733 | 0.818 | 0.900 | 1.751 | 0.412 | 0.431 |
| mpich-tcp | 0.752 | 0.803 | 0.754 | 1.021 | 1.958 | 0.376 | 0.458 |
| mpich-ucx | over | over | over | over | over | 0.378 | 0.438 |
| ofi-rxm 5 | 0.779 | 0.832 | 0.958 | 0.896 | 1.649 | 0.375 | 0.466 |

Reno was level with CUBIC at 4 x 2: 0.749 for mpi-tcp, and 0.714 for ofi-rxm. At 3 x 8, mpi-ucx 5 took 0.694 to 0.703 as tuned, 0.749 with Reno, and 0.793 with UCX's own threshold for rendezvous.
It sometimes crashes, by a segmentation fault that was in `libuct` wherever we kept the stack.

One run of each other section chose its baselines likewise, and left mpi-ucx 5 out of the transfers (250 to 397 ms for a GB). It also showed that the first collective was timed cold, at up to 822 µs for a baseline's barrier, so the program now warms up.

## The night and its patterns

These are seconds, in the order of the rounds. No run was left out.

| | 4 x 2 | 3 x 8 | 2 x 14 |
|---|---|---|---|
| Sennit | 0.664 0.715 0.687 0.741 0.663 | 0.816 0.852 0.748 0.809 0.757 | 0.728 0.705 0.680 0.772 0.779 |
| 9eaccee6 | 1.630 1.500 1.653 1.337 1.501 | 1.478 1.453 1.448 1.355 1.382 | 1.129 1.108 1.110 1.145 1.108 |
| dc94c9b5 | 1.540 1.632 1.479 1.521 1.391 | 1.326 1.353 1.342 1.288 1.367 | 1.176 1.149 1.168 1.154 1.187 |
| mpi-tcp | 0.886 0.945 0.859 0.846 0.792 | 0.903 0.876 0.943 0.869 0.872 | 0.807 0.895 0.882 0.783 0.818 |
| ofi-rxm | 0.805 0.881 0.974 0.903 0.988 | 0.874 0.868 0.864 0.789 0.854 | 1.113 1.218 1.072 1.076 1.068 |
| mpi-ucx 5 | 0.802 0.927 0.853 0.888 0.804 | 0.796 0.802 crash 0.813 0.741 | 0.786 0.764 0.861 0.763 0.696 |
| mpich-tcp | 0.976 0.925 0.890 0.912 0.918 | 0.845 0.838 0.815 0.855 0.828 | 0.758 0.875 0.940 0.860 0.702 |
| ofi-rxm 5 | 0.882 0.937 0.864 0.887 0.808 | 1.004 0.931 0.831 0.881 0.854 | 0.938 0.919 0.935 0.961 0.840 |
| speed against 9eaccee6; dc94c9b5; the fastest baseline | 2.18; 2.21; 1.24 | 1.79; 1.66; 0.99 | 1.52; 1.60; 1.05 |

| 4 x 2 | `wire` | `lossy` | `shallow` |
|---|---|---|---|
| Sennit | 0.499 0.479 0.529 0.493 0.528 | 0.338 0.332 0.341 0.304 0.321 | 0.857 0.920 0.890 |
| 9eaccee6 | 0.696 0.794 0.790 0.735 0.927 | 0.514 0.558 0.504 0.431 0.468 | 0.909 0.889 0.934 |
| dc94c9b5 | 0.879 0.941 0.949 0.972 0.991 | 0.674 0.711 0.653 0.718 0.740 | 0.927 0.898 0.934 |
| mpi-tcp | 0.889 0.781 0.898 0.904 0.958 | 1.880 1.760 1.700 1.691 1.640 | 1.029 1.061 1.014 |
| ofi-rxm | 0.749 0.849 0.883 0.872 0.928 | 1.684 1.628 1.773 1.580 1.692 | 1.042 1.019 1.106 |
| mpi-ucx 5 | 0.877 1.001 1.097 0.938 1.186 | crashed twice | crashed twice |
| mpich-tcp | 0.933 0.949 1.003 1.066 1.106 | 1.991 1.775 2.263 1.781 1.988 | 1.067 1.019 1.042 |
| ofi-rxm 5 | 0.873 0.803 1.051 0.941 0.988 | 1.712 1.561 1.812 1.744 1.706 | 1.047 1.028 1.075 |
| speeds, as above | 1.58; 1.90; 1.75 | 1.52; 2.14; 5.07 | 1.02; 1.04; 1.16 |

| 4 x 2 | all-to-all | phases |
|---|---|---|
| Sennit | 0.461 0.538 0.457 0.855 0.761 | 0.636 0.695 0.558 0.630 0.606 |
| ofi-net | 0.386 0.366 0.358 0.500 0.460 | 0.487 0.507 0.446 0.485 0.457 |
| mpi-ucx | 0.416 0.384 0.416 0.490 0.464 | 0.503 0.527 0.490 0.485 0.462 |
| mpi-ucx 5 | 0.421 0.355 0.406 0.392 0.532 | 0.530 0.498 0.500 0.449 0.474 |
| mpich-tcp | 0.421 0.357 0.408 0.408 0.454 | 0.559 0.575 0.553 0.535 0.539 |
| mpich-ucx | 0.404 0.414 0.421 0.467 0.457 | 0.523 0.513 0.491 0.488 0.491 |
| ofi-rxm 5 | 0.371 0.443 0.444 0.530 0.500 | 0.572 0.576 0.510 0.544 0.520 |

The host withheld 20 s of processor time during those two patterns, and under 5 s during each set of nights. A rehearsal on c6224968, on another machine, gave these:

| | 4 x 2 | 3 x 8 | 2 x 14 | `wire` | `lossy` |
|---|---|---|---|---|---|
| Sennit | 0.652 0.636 0.620 | 0.724 0.715 0.715 | 0.686 0.700 0.742 | 0.550 0.524 0.531 | 0.327 0.322 0.345 |
| 9eaccee6 | 1.370 1.374 1.337 | 1.193 1.321 1.262 | 1.254 1.167 1.191 | 0.859 1.013 0.966 | 0.562 0.581 0.580 |
| dc94c9b5 | 1.469 1.435 1.430 | 1.344 1.528 1.386 | 1.300 1.399 1.434 | 0.995 1.039 1.079 | 0.780 0.800 0.749 |
| mpi-tcp | 0.775 0.743 0.772 | 0.845 0.888 0.863 | 0.908 0.928 0.968 | 1.009 1.015 1.014 | 1.808 1.788 1.739 |
| ofi-rxm | 0.739 0.844 0.710 | 0.846 0.753 0.851 | 1.361 1.071 1.123 | 1.008 1.013 0.954 | 1.729 1.785 1.824 |
| mpi-ucx 5 | 0.766 0.932 0.703 | 0.763 0.718 0.744 | crash 0.857 0.820 | crash 1.092 1.141 | 1.872 1.892 1.928 |
| speed against the fastest baseline | 1.16 | 1.04 | 1.20 | 1.90 | 5.46 |

## Encryption, and the night on one host

At 9 x 32 each rank has 256 peers on other hosts, and nine ranks share a core, which hides a small cost.
The host withheld 327 s of processor time during the first set's runs on encryption, and 363 s during the runs at 1 x 24 and with 192 ranks.

| first set | Sennit | the other |
|---|---|---|
| 4 x 2, against `SENNIT_ENCRYPT=0` | 0.891 0.814 0.900 0.892 0.722 0.811 0.829 0.806 0.850 | 0.869 0.830 0.869 1.301 0.621 0.785 0.827 0.778 1.000 |
| against `SENNIT_CIPHER=aes-gcm` | | 1.651 1.639 1.581 1.438 1.165 1.630 1.478 1.532 1.466 |
| 3 x 8, against `SENNIT_ENCRYPT=0` | 1.495 1.235 1.259 1.286 1.158 0.700 0.690 1.120 1.134 | 1.174 1.190 1.149 1.244 0.801 0.728 0.828 0.747 1.003 |
| 2 x 14 | 1.212 1.481 1.306 0.986 2.128 2.397 1.621 1.483 1.311 | 1.190 1.369 1.141 1.096 2.962 2.512 1.835 1.888 1.314 |
| the all-to-all at 9 x 32 | 2.057 3.077 3.214 4.257 3.372 | 2.265 2.737 3.569 4.523 2.098 |
| 1 x 24, against 9eaccee6 | 16.150 3.804 0.874 0.865 0.827 | 7.541 12.600 0.825 0.800 0.818 |

`finding-cost` among 192 ranks then gave 1,280 to 2,001 ns from any source, 1,022 to 1,711 from a named one, 669 to 6,300 for a session that is still polled, and 5,896 to 36,358 with cold caches.
In the rehearsal, on a quiet host, those were 679, 589, 299 and 3,695.

For that reason we repeated just these cases, once, on another machine. There the host withheld at most 7 s in a case. The page on performance gives both sets' costs.

| second set | Sennit | the other |
|---|---|---|
| 4 x 2, against `SENNIT_ENCRYPT=0` | 0.608 0.624 0.648 0.648 0.636 0.621 0.661 0.637 0.604 | 0.626 0.582 0.623 0.628 0.634 0.648 0.604 0.599 0.659 |
| against `SENNIT_CIPHER=aes-gcm` | | 1.145 1.262 1.220 1.206 1.240 1.329 1.228 1.127 1.189 |
| 3 x 8, against `SENNIT_ENCRYPT=0` | 0.789 0.812 0.836 0.786 0.878 1.100 0.908 1.000 1.057 | 0.873 0.790 0.926 0.858 0.830 0.999 0.974 1.141 1.020 |
| 2 x 14 | 1.017 1.008 0.995 0.986 1.232 1.047 1.040 0.939 1.042 | 0.863 1.141 0.993 1.046 1.112 0.915 1.122 1.033 0.903 |
| the all-to-all at 9 x 32 | 2.440 2.234 2.423 2.117 2.401 | 2.254 2.347 2.211 2.256 2.220 |
| 1 x 24, against 9eaccee6 | 0.813 0.657 0.752 0.733 0.711 0.730 0.808 | 0.724 0.726 0.604 0.752 0.684 0.724 0.745 |

Finding a message took 1,151, 1,415 and 1,789 ns from any source, and 1,099, 1,082 and 1,128 from a named one. It took 598, 601 and 632 for a session that is still polled, and 4,276, 4,047 and 5,512 with cold caches.

## The other sections

A cell gives the median and range of three runs, and so all three.

| ms for a GB | Sennit | mpi-tcp | mpich-tcp | ofi-rxm | ofi-rxm 5 |
|---|---|---|---|---|---|
| sends of 32 MiB, four cores | 141 (119-183) | 363 (263-410) | 221 (181-309) | 299 (204-377) | 222 (208-240) |
| reads | 159 (153-215) | 308 (245-475) | 285 (207-303) | 267 (184-332) | 189 (172-248) |
| writes | 148 (127-181) | 312 (239-396) | 216 (174-298) | 187 (186-318) | 190 (164-281) |
| processor time of those three, medians | 1,106; 1,263; 1,157 | 698; 589; 615 | 419; 559; 417 | 572; 508; 361 | 425; 367; 368 |
| sends of 1 MiB, one core | 384 (353-427) | 271 (235-405) | 197 (167-201) | 195 (183-368) | 209 (192-220) |
| reads | 419 (407-436) | 205 (200-353) | 306 (235-367) | 358 (260-475) | 416 (282-481) |
| writes | 389 (371-424) | 221 (215-371) | 216 (184-319) | 173 (166-356) | 183 (172-189) |

| 4 x 1 | sennit-mpi | sennit-mpi 5 | mpi-tcp | mpi-ucx | mpi-tcp 5 | mpi-ucx 5 | mpich-tcp | mpich-ucx |
|---|---|---|---|---|---|---|---|---|
| solver, µs | 147 (126-148) | 116 (108-136) | 137 (119-138) | 118 (117-125) | 132 (96.5-137) | 113 (101-117) | 148 (131-151) | 119 (105-144) |
| stencil, µs | 1283 (1199-1495) | 1215 (1095-1453) | 1069 (1027-1171) | 1052 (942-1104) | 1025 (901-1332) | 1113 (915-1217) | 1155 (1088-1264) | 1128 (1103-1194) |
| LAMMPS, s | 1.08 (0.957-1.10) | 1.13 (1.09-1.28) | 0.964 (0.881-0.991) | 0.937 (0.926-0.977) | 0.894 (0.872-0.938) | 0.889 (0.865-0.905) | | |
| GROMACS, s | 2.84 (2.82-2.90) | 2.85 (2.74-2.97) | 2.58 (2.45-2.59) | 2.49 (2.42-2.68) | 2.53 (2.52-2.65) | 2.46 (2.45-2.56) | | |
| PETSc, Jacobi, ms | | 66 (60-86) | | | 46 (46-71) | 46 (44-62) | | |
| PETSc, GAMG, ms | | 187 (181-274) | | | 155 (155-234) | 157 (152-162) | | |
| Devito, ms | | 300 (289-350) | | | 244 (219-307) | 229 (220-233) | | |

Each program gave the same answer over every contender.

| µs | sennit-mpi 5 | mpi-tcp | mpi-tcp 5 | mpi-ucx 5 | mpich-tcp | mpich-ucx |
|---|---|---|---|---|---|---|
| 1 x 24, barrier | 1.68 (1.65-3.39) | 5.54 (4.97-6.68) | 5.47 (4.49-12.8) | 3.92 (3.58-4.31) | 2.78 (2.76-2.89) | 2.61 (2.57-2.81) |
| broadcast | 0.897 (0.856-1.18) | 1.50 (1.37-1.56) | 1.34 (1.32-1.72) | 1.32 (1.29-1.39) | 4.20 (4.00-4.39) | 3.77 (3.36-3.85) |
| reduce | 1.70 (1.57-2.12) | 2.56 (2.27-2.84) | 2.57 (2.28-2.84) | 2.65 (2.51-2.65) | 5.12 (5.07-5.34) | 4.98 (4.66-5.24) |
| all-reduce | 2.43 (2.42-2.45) | 4.89 (4.14-6.09) | 4.55 (3.91-4.88) | 3.40 (3.40-3.64) | 2.98 (2.89-3.22) | 3.19 (3.14-3.22) |
| 3 x 8, barrier | 19.0 (18.2-34.0) | 74.8 (69.8-99.1) | 65.2 (57.1-69.6) | 65.7 (48.4-67.5) | 37.8 (37.0-46.1) | 40.9 (40.4-41.4) |
| broadcast | 8.31 (8.18-11.4) | 49.9 (45.9-50.9) | 18.3 (17.4-23.6) | 18.9 (15.4-19.9) | 28.0 (21.8-29.1) | 27.4 (26.0-28.0) |
| reduce | 12.9 (12.2-17.0) | 48.6 (41.8-52.2) | 21.3 (21.1-28.7) | 22.3 (16.9-25.6) | 21.3 (17.4-21.8) | 17.9 (17.6-18.3) |
| all-reduce | 23.6 (20.4-29.8) | 54.4 (46.7-60.7) | 54.7 (44.5-83.3) | 47.0 (42.5-51.6) | 52.8 (35.2-54.9) | 43.1 (41.1-44.1) |
| 4 x 2, barrier | 30.5 (28.7-32.6) | 37.9 (35.1-44.6) | 39.2 (35.5-44.8) | 35.9 (35.6-36.5) | 35.4 (32.0-36.3) | 32.8 (31.1-35.1) |
| broadcast | 18.1 (17.2-21.6) | 28.7 (27.4-35.7) | 20.1 (19.1-20.6) | 18.4 (18.1-19.0) | 20.8 (20.3-21.1) | 21.3 (20.2-22.3) |
| reduce | 25.4 (23.3-26.3) | 32.8 (32.3-33.1) | 16.1 (15.3-18.6) | 15.7 (15.5-16.1) | 24.4 (24.3-24.5) | 24.1 (23.5-24.6) |
| all-reduce | 28.6 (26.9-33.0) | 39.1 (37.7-41.9) | 57.4 (56.3-60.2) | 50.8 (50.3-55.1) | 31.3 (31.3-33.0) | 32.5 (30.9-32.7) |
| 3 x 8, all-to-all of 64 B | 65.1 (61.0-70.1) | 99.4 (89.8-132) | | 93.3 (85.1-103) | 176 (165-200) | 98.1 (86.6-112) |
| 1 KB | 112 (109-122) | 303 (298-310) | | 278 (265-281) | 579 (578-637) | 291 (276-326) |
| 8 KB | 460 (409-469) | 583 (574-595) | | 491 (473-509) | 807 (802-898) | 591 (554-603) |
| sends to all of 64 B | 111 (99.3-117) | 270 (262-289) | | 251 (251-253) | 284 (268-292) | 277 (250-285) |
| 1 KB | 138 (130-144) | 313 (291-319) | | 273 (259-277) | 698 (601-741) | 292 (282-315) |
| 8 KB | 470 (445-471) | 562 (537-572) | | 490 (458-561) | 896 (796-932) | 599 (592-611) |
| halos of 64 B | 106 (95.8-108) | 322 (318-366) | | 312 (287-326) | 336 (335-360) | 351 (301-361) |
| 1 KB | 171 (168-174) | 383 (354-446) | | 359 (353-363) | 705 (682-755) | 390 (364-440) |
| 8 KB | 525 (507-554) | 737 (711-738) | | 578 (577-610) | 921 (907-1091) | 644 (624-680) |

| Python, µs | Sennit | mpi-tcp | mpi-ucx | mpi-tcp 5 | mpi-ucx 5 |
|---|---|---|---|---|---|
| two hosts, 8 B | 16.7 (16.0-17.1) | 9.80 (9.36-11.1) | 9.94 (8.11-10.1) | 11.8 (9.96-11.9) | 8.27 (8.06-9.90) |
| 4 KB | 24.7 (24.3-26.6) | 12.8 (9.90-13.8) | 11.1 (8.98-11.2) | 12.7 (10.4-13.1) | 8.84 (8.72-10.6) |
| 16 KB | 31.0 (30.3-34.0) | 16.7 (11.5-17.5) | 15.8 (10.3-15.9) | 16.9 (12.0-18.9) | 12.7 (10.1-15.3) |
| 256 KB | 125 (109-133) | 96.1 (65.1-101) | 113 (68.5-113) | 96.9 (67.2-99.1) | 117 (70.4-159) |
| 1 MB | 480 (352-481) | 343 (168-374) | 393 (225-395) | 349 (334-378) | 357 (221-483) |
| one host, 8 B | 3.29 (3.05-3.31) | 1.07 (0.689-1.12) | 1.03 (1.02-1.11) | 0.941 (0.764-0.948) | 0.804 (0.722-0.862) |
| 4 KB | 3.48 (3.41-3.62) | 4.54 (3.98-5.96) | 2.37 (1.20-2.48) | 5.42 (4.48-5.42) | 2.14 (1.05-2.19) |
| 16 KB | 4.79 (4.74-5.15) | 5.85 (5.72-8.29) | 5.02 (1.92-5.85) | 8.09 (5.51-8.30) | 4.42 (2.11-5.14) |
| 256 KB | 25.5 (24.6-28.1) | 33.0 (32.1-65.6) | 50.3 (17.5-50.8) | 60.1 (31.1-61.4) | 41.9 (14.4-48.8) |
| 1 MB | 87.3 (79.0-90.4) | 127 (106-240) | 195 (59.0-198) | 220 (105-227) | 176 (54.8-192) |

## Two processes of one host

These are speeds against the faster of Open MPI 5's shared memory and UCX. Cores moved during the twelve jobs, so a cell has one figure for each job that had a turn at that distance, and some rest on few turns.
A cache line took about 58 ns between near cores, and 220 between far ones. The program is not that of [local-path.md](local-path.md), whose near stream was faster.

| | 8 B | 1 KB | 64 KB | 1 MB |
|---|---|---|---|---|
| near, ping-pong natively | 0.71 0.67 0.62 0.68 0.71 0.64 0.73 0.66 0.45 | 0.92 0.93 0.93 0.67 0.95 0.77 0.82 0.92 0.62 0.64 | 0.97 0.89 0.92 0.92 0.97 0.94 0.94 0.93 0.48 0.79 | 1.17 1.11 1.16 1.17 1.10 1.14 1.14 1.18 |
| near, ping-pong through MPI | 0.40 0.40 0.36 0.39 0.42 0.36 0.40 0.38 0.27 | 0.69 0.67 0.67 0.43 0.67 0.57 0.54 0.65 0.40 0.42 | 0.86 0.87 0.81 0.83 0.86 0.84 0.88 0.91 0.44 0.70 | 1.21 1.10 1.18 1.17 1.12 1.13 1.10 1.17 |
| near, stream natively | 0.58 0.62 0.61 0.65 0.64 0.58 | 0.93 0.94 0.90 0.97 0.94 0.97 | 1.43 1.42 1.40 1.43 1.44 | 1.12 1.07 1.07 1.22 1.29 |
| near, stream through MPI | 0.32 0.39 0.38 0.40 0.40 0.34 | 0.51 0.52 0.50 0.52 0.54 0.55 | 1.39 1.38 1.44 1.38 1.40 | 1.08 1.04 0.99 1.16 1.11 |
| near, exchange natively | 0.41 0.40 0.43 0.35 0.38 | 0.64 0.62 0.63 0.52 0.50 | 1.25 1.28 1.36 1.16 1.31 1.11 | 0.70 0.66 0.65 0.65 0.74 |
| near, exchange through MPI | 0.33 0.33 0.34 0.25 0.28 | 0.41 0.49 0.50 0.34 0.37 | 1.30 1.23 1.24 1.19 1.17 1.18 | 0.71 0.67 0.66 0.70 0.71 |
| far, ping-pong natively | 1.01 0.94 1.00 0.94 0.87 0.82 | 1.01 0.99 0.99 1.12 1.08 | 1.68 1.64 1.57 1.66 1.64 1.65 | 2.97 2.89 2.96 2.91 2.79 2.61 2.76 |
| far, ping-pong through MPI | 0.95 0.93 0.92 0.92 0.57 0.52 | 0.91 0.93 0.90 0.85 0.84 | 1.64 1.58 1.50 1.56 1.55 1.48 | 2.96 2.91 2.94 2.88 2.87 2.56 2.78 |
| far, stream natively | 0.93 0.96 0.95 0.90 0.99 0.92 1.01 | 1.03 0.96 1.04 0.97 1.00 0.97 0.88 | 2.14 2.13 2.18 2.12 2.05 2.18 2.15 2.14 2.16 | 1.13 1.06 1.09 1.15 1.13 1.13 1.13 1.17 |
| far, stream through MPI | 0.58 0.65 0.49 0.65 0.65 0.58 0.63 | 0.87 0.88 0.79 0.94 0.86 0.68 0.69 | 2.21 2.13 2.16 2.14 1.91 2.15 2.06 2.12 2.09 | 1.05 1.00 1.02 1.03 1.08 1.06 1.02 1.13 |
| far, exchange natively | 0.53 0.54 0.50 0.51 0.52 0.50 0.43 0.42 | 0.71 0.71 0.70 0.72 0.71 0.67 0.73 0.74 | 2.27 2.31 2.22 2.29 2.36 2.08 2.21 2.08 | 1.23 1.41 1.43 1.25 1.59 1.63 1.27 |
| far, exchange through MPI | 0.64 0.52 0.58 0.64 0.61 0.45 0.35 0.33 | 0.68 0.67 0.67 0.71 0.69 0.59 0.63 0.68 | 2.23 2.15 2.03 2.17 2.27 2.03 2.11 2.04 | 1.36 1.36 1.27 1.42 1.53 1.68 1.19 |

Against 9eaccee6, large messages between near cores took these µs in three jobs. A cell has Sennit's, and then 9eaccee6's.

| | 16 KB | 64 KB | 1 MB |
|---|---|---|---|
| ping-pong | 2.90 2.11 2.61; 2.88 2.04 2.65 | 5.63 5.94 5.96; 6.05 6.22 5.80 | 122 121 118; 122 116 117 |
| stream | 1.92 1.82 1.86; 1.91 1.84 1.85 | 6.87 6.75 6.63; 6.82 6.90 6.74 | 272 273 280; 270 266 269 |
| exchange | 3.47 3.27 3.33; 3.16 3.05 3.32 | 11.2 9.45 11.4; 10.9 10.6 11.3 | 199 207 203; 202 189 195 |
