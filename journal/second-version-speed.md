# The speed of the second version

One series of runs on an idle AMD EPYC machine of 32 cores compared b68cd00 with the first version (cb1e891) and with the baselines, all in turn.
[docs/performance.md](../docs/performance.md) has the commands and the comparison with the baselines. The first version was the contender
`sennit:build=OLD`.

## Against the first version

**The night is hardly faster than it was.** Only the all-to-all gained by more than the ranges. On `wire` at 3 x 8 the second version has a single run, which was slower.

| case | first version, s | second, s | speed against the first |
|---|---|---|---|
| 4x2 clean night | 0.698 (0.658-0.753) | 0.695 (0.614-0.744) | 1.00 |
| 3x8 clean night | 0.990 (0.894-1.05) | 0.944 (0.897-0.982) | 1.05 |
| 4x2 wire night | 0.485 (0.484-0.507) | 0.469 (0.458-0.515) | 1.03 |
| 4x2 lossy night | 0.615 (0.597-0.624) | 0.614 (0.607-0.618) | 1.00 |
| 4x2 shallow night | 1.62 (1.61-1.63) | 1.63 (1.60-1.64) | 0.99 |
| 3x8 wire night | 0.678 (0.659-0.697) | 0.721, one run | 0.94 |
| 3x8 lossy night | 0.768 (0.704-0.770) | 0.760 (0.700-0.785) | 1.01 |
| 3x8 shallow night | 2.59 (2.57-2.60) | 2.59 (2.59-2.60) | 1.00 |
| 4x2 clean all-to-all | 0.424 (0.417-0.431) | 0.394 (0.375-0.402) | 1.07 |
| 1x8 clean night | 0.302 (0.281-0.315) | 0.310 (0.256-0.335) | 0.97 |

[The work on bulk](bulk.md) had measured 6 to 8% for splicing, and [the new rule for coalescing](coalescing.md) had cost 4 to 5% at 4 x 2.
They may cancel each other, but these runs did not separate them.

| two hosts, `clean`, 3 runs | first version | second |
|---|---|---|
| 8 bytes one way, µs | 7.87 (7.62-8.34) | 8.65 (8.18-9.01) |
| its 99th percentile, µs | 13.4 (13.3-16.1) | 14.5 (13.2-17.6) |
| fetch-and-add, µs | 16.5 (14.9-16.6) | 17.0 (15.6-17.0) |
| 8-byte messages, million/s | 2.19 (1.97-2.48) | 2.28 (2.17-2.34) |
| 4 KiB messages, million/s | 0.501 (0.484-0.684) | 0.660 (0.606-0.691) |
| 1 MiB sends, GB/s | 2.99 (2.19-3.07) | 3.62 (3.50-3.69) |
| 1 MiB reads, GB/s | 2.27 (2.21-2.86) | 3.47 (2.98-3.62) |
| 1 MiB writes, GB/s | 2.37 (2.02-3.22) | 3.40 (3.03-3.42) |

Streams gained a fifth to a half. The 8-byte latency is 10% worse by the medians, with ranges that just overlap.

## Against the targets

| target | found at 4 x 2; at 3 x 8 (through libfabric in brackets) | |
|---|---|---|
| `clean`: 1.3 times the best baseline | 1.18 (1.27); 1.28 (1.33) | missed, except at 3 x 8 through libfabric |
| with a 99th-percentile step no longer | 2.78 (2.28) against 2.72 ms; 4.86 (4.99) against 5.44 | missed narrowly at 4 x 2 natively |
| `lossy`: 6 times | 5.4 (5.5); 9.6 (9.8) | missed at 4 x 2 |
| and at most 1.2 times our time on `wire` | 1.31 (1.26); 1.05 (1.11) | missed at 4 x 2 |
| `shallow`: within 10% of the links' limit | 14% (13%); 8% (7%) | missed at 4 x 2 |
| `phases`: 1.1 times | 0.85 (0.90) | missed |
| the solver: 1.3 packets a message, 1.6 under loss | 1.24 and 1.38; at 4 x 1, 1.32 and 1.37 | missed narrowly at 4 x 1 |
| level on `clean`, twice as fast on `lossy` | 0.75 and 5.0; at 4 x 1, 0.80 and 1.37 | missed, except on `lossy` at 4 x 2 |
| the all-to-all and 1 MiB streams level | 0.82 (0.87); streams 1.13 to 1.24 | the all-to-all missed |
| encryption: at most 1.25 times as long | 1.35; 1.21 | missed at 4 x 2 |

An earlier run of the solver at 4 x 2 had given 0.98, but against `mpi-net` alone, and `mpi-tcp` is the faster there.

## Applications

These were measured just before 4224a3f, with two runs each on `clean` at 4 x 1, against `mpi-tcp` alone. LAMMPS had 1.02 of its speed, GROMACS
0.95 and hpcc 0.85. With buffered sends they had 1.17, 1.06 and 0.89. In another run `mpi-net` was 2 to 4% faster than `mpi-tcp` on the first two.

## Every run of the night

Time limits cut short `wire` at 3 x 8, and a sweep of losses (100 steps) that never reached 1%. Each line has the seconds of every
run, then the median and range of the 99th-percentile step in ms and of the CPU seconds for each GB. The seed is the first round's, and `line`
lists the seconds that the links need.

```text
# 4x2 clean night seed 79865
sennit 0.695,0.678,0.7079,0.7441,0.6137,0.7141,0.6546 2.78(2.27-3.28) 1.44(1.27-1.54)
sennit-plugin 0.6874,0.6114,0.6192,0.6492,0.6586,0.625,0.6488 2.28(2.17-2.7) 1.36(1.28-1.44)
first 0.7251,0.7494,0.7526,0.658,0.6975,0.6915,0.6811 2.69(2.07-3.14) 1.45(1.36-1.56)
encrypted 0.9247,0.9411,0.9521,0.9433,0.9674,0.9191,0.9339 2.94(2.83-4.86) 1.95(1.9-2)
mpi-tcp 0.8453,0.9152,0.8748,0.9679,0.8194,0.9004,0.9206 3.23(2.65-3.45) 1.81(1.65-1.95)
ofi-rxm 0.7897,0.8525,0.8209,0.8384,0.8229,0.7016,0.8675 2.72(2.24-2.78) 1.65(1.41-1.74)
ofi-net-rxm 1.111,1.203,1.091,1.11,1.068,0.9224,1.145 3.27(2.59-3.59) 2.23(1.85-2.42)

# 3x8 clean night seed 766836
sennit 0.944,0.8969,0.9604,0.917,0.9819 4.86(4.75-6.85) 1.94(1.83-2.01)
sennit-plugin 0.9079,0.8717,0.9119,0.9,0.9133 4.99(4.9-5.28) 1.89(1.81-1.9)
first 1.047,0.8938,0.9899,0.9799,1.011 5.2(4.61-6.04) 2.03(1.83-2.15)
encrypted 1.059,1.117,1.146,1.163,1.272 7.78(6.27-8.58) 2.35(2.17-2.6)
mpi-tcp 1.208,1.188,1.201,1.217,1.226 6.06(5.96-6.31) 2.42(2.38-2.45)
ofi-rxm 1.268,1.233,1.242,1.156,1.284 5.44(4.81-5.65) 2.49(2.31-2.57)
ofi-net-rxm 1.497,1.366,1.431,1.586,1.506 6.11(6.02-11.9) 3(2.74-3.17)

# 4x2 wire night seed 290368
sennit 0.5151,0.4583,0.4689 4.24(4.08-4.44) 2.4(2.35-2.65)
sennit-plugin 0.4608,0.4864,0.4768 4.07(3.93-4.57) 2.5(2.41-2.55)
first 0.4839,0.5075,0.4846 3.97(3.9-4.76) 2.49(2.48-2.6)
mpi-tcp 0.7658,0.8374,0.727 11.5(9.33-12.4) 3.8(3.6-4.15)
ofi-rxm 0.7666,0.8377,0.8638 13.9(12.8-14.2) 4.13(3.8-4.27)
ofi-net-rxm 0.8517,0.8075,0.7969 12.4(10.5-15.7) 4.02(3.96-4.24)

# 4x2 lossy night seed 290368
sennit 0.6069,0.6139,0.6176 5.54(5.1-5.59) 3.16(3.12-3.19)
sennit-plugin 0.5883,0.6052,0.6025 5.22(5-5.3) 3.12(3.06-3.14)
first 0.6145,0.6238,0.5969 5.25(5.22-5.85) 3.16(3.07-3.22)
mpi-tcp 3.328,3.156,3.349 66.9(44.3-90.3) 16.6(15.8-16.7)
ofi-rxm 3.328,3.367,3.564 53.8(49.9-85.2) 16.8(16.7-17.8)
ofi-net-rxm 3.668,3.553,3.456 78.1(71.8-82.7) 17.8(17.3-18.4)

# 4x2 shallow night seed 741148 line 1.426 1.432 1.444
sennit 1.629,1.597,1.635 38.5(37.4-39.3) 16.6(16.2-16.6)
sennit-plugin 1.615,1.606,1.633 38.6(37.8-40.1) 16.2(16.1-16.4)
first 1.609,1.618,1.63 38.3(37.8-39.5) 16.4(16.3-16.5)
mpi-tcp 1.979,1.989,1.963 41.5(41-41.8) 19(18.8-19.1)
ofi-rxm 1.972,1.933,2.023 40.9(39.5-42.6) 19(18.5-19.4)

# 3x8 wire night seed 361674
sennit 0.7207 14.4(14.4-14.4) 7.16(7.16-7.16)
sennit-plugin 0.6834,0.6595 14.2(13.5-14.8) 6.72(6.6-6.84)
first 0.6968,0.6595 13.9(13.7-14.1) 6.77(6.6-6.93)
mpi-tcp 6.242,6.173 332(252-412) 61.5(61.2-61.9)
ofi-rxm 5.829 208(208-208) 57.7(57.7-57.7)

# 3x8 lossy night seed 18229
sennit 0.6997,0.7599,0.7846 16.2(15.7-17.7) 7.61(7.02-7.87)
sennit-plugin 0.7336,0.7754,0.7486 17.7(16.2-17.8) 7.53(7.39-7.79)
first 0.7036,0.7678,0.7701 17.2(15.7-18.7) 7.71(7.05-7.72)
mpi-tcp timeout - -
mpi-ucx 6.66,8.779,7.329 652(295-1010) 72.7(66.5-86.8)
ofi-rxm timeout - -

# 3x8 shallow night seed 497226 line 2.397 2.408 2.424
sennit 2.586,2.591,2.603 109(109-111) 49.9(49.8-50.2)
sennit-plugin 2.559,2.566,2.588 113(112-113) 52(51.8-52.4)
first 2.573,2.59,2.601 111(109-111) 50(49.6-50.3)
mpi-tcp 5.318,4.987,4.691 280(268-324) 98.6(92.6-105)
ofi-rxm 4.691,5.944,5.086 284(257-516) 101(92.5-118)

# 4x2 clean phases seed 274599
sennit 0.4951,0.48,0.4781,0.4682,0.4733 2.04(1.97-2.07) 6.99(6.79-7.29)
sennit-plugin 0.4629,0.4582,0.4517,0.4482,0.4547 1.92(1.85-1.99) 6.62(6.52-6.86)
mpi-tcp 0.4339,0.4266,0.4333,0.4269,0.4299 1.82(1.77-1.94) 6.07(6.02-6.21)
mpi-ucx 0.4131,0.4141,0.4103,0.4095,0.4059 1.7(1.69-1.77) 5.81(5.73-5.91)
ofi-rxm 0.4582,0.4644,0.4633,0.461,0.4541 1.89(1.84-1.93) 6.56(6.41-6.59)
ofi-net 0.4068,0.4126,0.4075,0.4034,0.413 1.65(1.63-1.71) 5.83(5.69-5.86)

# 4x2 clean all-to-all seed 958647
sennit 0.3944,0.3747,0.3911,0.4016,0.3985 2.24(2.09-2.91) 1.38(1.31-1.43)
sennit-plugin 0.365,0.3721,0.3946,0.3648,0.3726 2(1.9-2.25) 1.32(1.3-1.41)
first 0.4306,0.4239,0.4175,0.4269,0.4182 2.31(2.27-2.48) 1.49(1.46-1.52)
mpi-tcp 0.3511,0.3401,0.3367,0.3719,0.3431 1.92(1.83-2.16) 1.19(1.15-1.29)
mpi-ucx 0.3266,0.3219,0.3624,0.3548,0.33 1.88(1.81-1.92) 1.14(1.1-1.24)
ofi-rxm 0.3547,0.3368,0.361,0.3723,0.3566 1.84(1.66-1.99) 1.23(1.16-1.3)
ofi-net 0.3126,0.3015,0.3231,0.325,0.3361 1.79(1.68-1.84) 1.11(1.04-1.16)

# 1x8 clean night seed 517801
sennit 0.31,0.3198,0.2562,0.2923,0.3347 1.25(1.18-1.41) 0.636(0.528-0.69)
first 0.3016,0.3129,0.2809,0.3148,0.3004 1.38(1.35-1.63) 0.62(0.579-0.647)
mpi-tcp 0.3866,0.4094,0.4081,0.4112,0.4018 1.63(1.53-1.7) 0.82(0.777-0.827)
mpi-ucx 0.3995,0.3666,0.4133,0.3698,0.4017 1.23(1.09-1.34) 0.803(0.737-0.831)

# 4x2 loss-0 night seed 553796
sennit 0.2808,0.261,0.3058 4.77(4.62-5.51) 2.89(2.7-3.16)
mpi-tcp 0.4307,0.46,0.4495 13(9.6-14.1) 4.45(4.26-4.55)
ofi-rxm 0.5201,0.4458,0.4698 12.8(11.1-17.5) 4.63(4.41-5.14)

# 4x2 loss-0.1 night seed 553796
sennit 0.2987 6.58(6.58-6.58) 3.07(3.07-3.07)
mpi-tcp 0.8328,0.7298 19.9(18.8-21) 7.67(7.15-8.18)
ofi-rxm 0.7872,0.9026 17.6(16.3-19) 8.32(7.74-8.9)
```
