# What the first version measured

This was the page of results at cb1e891, with the targets of that time. [The present figures](../docs/performance.md) replace it.
The last two sections have that version [at scale](#at-scale), and [the untuned baseline](#the-baseline) that came before it.

## The night, against the rivals

500 steps of [the night](../docs/night.md) on netlab hosts, in seconds: the median and range of interleaved runs, with a fresh seed
for each round. Sennit has its default settings, and the rivals [are tuned](rivals.md) for each network. Every run
that finished had `wrong` 0. Compare figures only within a column.

    sudo bench/run compare -s 4x2 8x3 -c sennit sennit-plugin rivals

![Wall time on each profile](results/first-version/night.png)

The first two tables are at `88afee6`, on AMD EPYC virtual machines of 32 cores that ran nothing else. Figures are of 5 runs on
`clean`, and on `wire` at 4 x 2, and otherwise of 3; "×2" marks two. UCX was left out of `shallow`, where it had been slowest.

**4 hosts x 2 ranks.** `lossy` and `shallow` ran side by side.

|  | clean | wire | lossy | shallow |
|---|---|---|---|---|
| Sennit | 0.672 (0.552-0.730) | 1.40 (1.32-1.62) | 1.87 (1.50-1.93) | 8.70 (8.67-8.72) |
| Sennit through libfabric | 0.623 (0.581-0.633) | 1.49 (1.45-1.54) | 1.86 (1.51-1.93) | 8.66 (8.63-8.69) |
| Open MPI, TCP and shared memory | 0.769 (0.740-0.868) | 2.33 (2.15-2.37) | 10.1 (9.40-10.1) | 10.1 (10.1-10.2) |
| Open MPI over UCX | 1.38 (1.28-1.49) | 3.29 (3.07-3.38) | 14.0 (14.0-14.2) |  |
| `tcp;ofi_rxm` | 0.782 (0.761-0.849) | 2.39 (2.31-2.44) | 9.27 (9.12-9.35) | 10.3 (10.1-10.3) |
| **Speed against the best rival**; through libfabric | **1.14**; 1.24 | **1.66**; 1.56 | **4.96**; 4.97 | **1.16**; 1.17 |
| 99th-percentile step, ms: Sennit; the rivals' best | 2.53; 2.32 | 5.00; 12.6 | 6.36; 83.8 | 40.2; 42.4 |
| CPU s/GB: Sennit; the rivals' best | 1.39; 1.55 | 2.89; 4.60 | 3.85; 18.5 | 17.8; 19.3 |
| Sennit's packets sent again | 0.00% | 0.06% | 1.08% | 0.32% |

**8 hosts x 3 ranks,** one network at a time.

|  | clean | wire | lossy | shallow |
|---|---|---|---|---|
| Sennit | 1.19 (1.16-1.20) | 2.56 (2.52-2.63) | 3.27 (3.15-3.38) | 17.2 (17.1-17.2) |
| Sennit through libfabric | 1.19 (1.13-1.28) | 2.61 (2.61-2.69) | 3.26 (3.16-3.36) ×2 | 17.2 (17.1-17.2) |
| Open MPI, TCP and shared memory | 1.50 (1.35-1.57) | 12.0 (11.8-12.1) |  | 25.7 (25.0-25.8) |
| Open MPI over UCX | 6.38 (6.11-6.95) | 13.3 (13.2-13.4) | 31.9 (31.8-32.2) |  |
| `tcp;ofi_rxm` | 1.41 (1.27-1.45) | 12.7 (12.0-12.8) |  | 26.1 (25.7-26.1) |
| **Speed against the best rival**; through libfabric | **1.19**; 1.19 | **4.68**; 4.58 | **9.77**; 9.79 | **1.50**; 1.50 |
| 99th-percentile step, ms: Sennit; the rivals' best | 6.58; 5.85 | 11.3; 49.1 | 15.8; 128 | 112; 122 |
| CPU s/GB: Sennit; the rivals' best | 2.43; 2.83 | 5.21; 23.4 | 6.67; 63.7 | 31.1; 49.9 |
| Sennit's packets sent again | 0.00% | 0.26% | 1.32% | 0.59% |

[A first comparison](results/first-version/night-cut-short.md) on `lossy` ran out of time after two of Sennit's runs, with a speed of 9.85.
Its best rival was UCX (31.2 s, against 34.1 and 34.9), so the column repeats it with that rival alone, on another such machine.

Do not take the 4.7 on `wire` for a gain without loss. At this size [the kernel drops packets](congestion.md) that
the switch never sees, which is probably what slows TCP. The rivals were tuned at 4 x 2, and might do better here with BBR.

**`clean` on an idle Intel Xeon,** at the earlier `2a20d90` ([every run](results/first-version/night-intel-idle.md)).

|  | 4 hosts x 2 | 8 hosts x 3 |
|---|---|---|
| Sennit | 0.461 (0.438-0.523) | 0.850 (0.796-0.869) |
| Sennit through libfabric | 0.471 (0.454-0.487) | 0.825 (0.733-0.847) |
| Open MPI, TCP and shared memory | 0.567 (0.459-0.618) | 1.01 (0.950-1.07) |
| `tcp;ofi_rxm` | 0.634 (0.601-0.659) | 0.902 (0.875-1.01) |
| **Speed against the best rival**; through libfabric | **1.23**; 1.20 | **1.06**; 1.09 |

**4 hosts x 2 on a busy Intel Xeon** (load average 77 to 105), under `chrt -f 1`, at `d87dee8`.
[An earlier run](results/first-version/night-intel-earlier.md) of `clean` there, at `fc0ff1a`, gave 1.24 and 1.27.

|  | clean | wire | lossy |
|---|---|---|---|
| Sennit | 0.426 (0.352-0.450) | 0.924 (0.728-1.02) | 1.15 (1.10-1.62) |
| Sennit through libfabric | 0.423 (0.417-0.440) | 0.925 (0.757-1.01) | 1.06 (0.912-1.50) |
| Open MPI, TCP and shared memory | 0.456 (0.440-0.567) | 1.77 (1.27-1.86) | 9.43 (7.65-9.60) |
| `tcp;ofi_rxm` | 0.671 (0.530-0.689) | 1.79 (1.77-1.92) | 8.75 (7.35-10.2) |
| Open MPI over UCX | 0.905 (0.730-1.19) | 2.13 (1.96-2.43) | 13.7 (13.2-15.7) |
| Sennit at `baseline` | 1.00 (0.942-1.10) | 1.47 (1.38-1.55) | 1.83 (1.66-2.64) |
| **Speed against the best rival**; through libfabric | **1.07**; 1.08 | **1.91**; 1.91 | **7.59**; 8.25 |
| 99th-percentile step, ms: Sennit; the rivals' best | 1.52; 1.83 | 3.41; 13.6 | 4.03; 61.7 |
| CPU s/GB: Sennit; the rivals' best | 0.872; 0.915 | 1.90; 3.51 | 2.36; 17.5 |
| Sennit's packets sent again | 0.00% | 0.10% | 1.09% |

The full tables have ranges for every figure: [AMD](results/first-version/night.md) and [Intel](results/first-version/night-intel.md). Beside each is a
`.json` with the main fields of every run, for `bench/run compare --replay`. The AMD times were kept to four digits,
and their packet counts only as the percentages on this page.

### Aims

Figures are for 4 x 2 and then 8 x 3 on the AMD machine, with those through libfabric in brackets. The last four rows are from
[the next section](#the-night-in-other-conditions).

| aim | figure | |
|---|---|---|
| `lossy`: 2.5 times as fast as the best rival | 5.0 (5.0); 9.8 (9.8) | Met |
| and a 99th-percentile step 3 times shorter | 13 (13); 8.1 (8.1) | Met |
| and at most 1.2 times Sennit's time on `wire` | 1.33 (1.25); 1.28 (1.25) | **Missed** |
| `clean`: 1.1 times as fast | 1.14 (1.24); 1.19 (1.19). Earlier, on Intel: 1.07 to 1.24; 1.06 | Met, though the rivals' 99th-percentile step is shorter |
| for no more CPU per GB | 0.90 (0.85); 0.86 (0.88) of the best rival's | Met |
| `wire`: 1.1 times as fast, for no more CPU | 1.66 (1.56); 4.7 (4.6), for 0.63 and 0.22 of the CPU | Met |
| `shallow`: 1.15 times as fast, or within 10% of line rate | 1.16 (1.17); 1.50 (1.50). Line rate needs 7.20 and 15.0 s: we take 21% and 14% more | Met by the first, narrowly at 4 x 2 |
| and under 1% dropped at the switch | 0.21% (0.23%); 0.29% (0.30%) | Met |
| Through libfabric, within 5% of Sennit's own time | 7% less to 2% more in seven cases; 6% more on `wire` at 4 x 2 | **Missed** there, though the ranges overlap |
| Ahead at every loss from 0 to 30% | 1.6 times or more | Met |
| At 10% loss, within twice the lossless time | 1.99 (2.13) | Met narrowly; **missed** through libfabric |
| Ahead with 6 MB steps, a bad link, reordering, a 1 ms round trip | 0.98 to 2.95; 10; 3.2; 1.06 | **Missed** for 6 MB steps on `clean`, which are level |
| With no loss, under 1% of packets sent twice | At most 0.59%, but 2.6% under reordering. Later, at 4 x 2, that [fell to 0.64%](congestion.md#rare-loss-and-late-packets) | Met; under reordering only by the later run |

### The gain over the baseline

| speed against [`baseline`](#the-baseline) (`dc94c9b`) | clean | wire | lossy | shallow |
|---|---|---|---|---|
| 4 x 2 | 2.14 | 1.50 | 2.12 | 1.06 |
| 8 x 3 | 1.96 | 2.10 | 2.33 | 1.10 |

That is at `fc0ff1a` and `6db0651`, from [an earlier comparison](results/first-version/night-earlier.md), with one run of the baseline in
three of the cases.

Each step was measured when it was made, in its own conditions and often on a loaded machine, so the gains do not multiply.

| step | commit | what it gave |
|---|---|---|
| [Clear the wide registers after the CRC](checksum.md) | `2f14e41` | A packet's checksum: 225 to 34 ns |
| [The caller moves no timer](takeover.md) | `6099432` | Median step on `clean`: 1.92 to 1.08 ms |
| [A waiter passes its core round](waiting.md) | `1f8e8f9` | `clean` on a loaded machine: 1.14 to 0.47 s for 300 steps |
| [Posts and receipts wait for company](coalescing.md#the-earlier-design-three-predictors) | `7462151` | 47 to 21 sends a step; `clean` 0.718 to 0.677 s, `wire` 1.12 to 0.970 |
| [A receiver that is behind answers less often](coalescing.md#the-earlier-design-three-predictors) | `4b342a2` | `wire` at 8 x 3: 0.97 to 0.84 s |
| [Probes allow for busy peers](tail-loss.md) | `4b342a2` | Under half the probes, in the same time |
| [The budget stays clear of its last overflow](congestion.md) | `4b342a2` | Drops on `shallow`: 1.24% to 0.53% |
| [A polling caller rests](waiting.md) | `e1620b7` | `lossy` through libfabric: 0.804 to 0.728 s |
| [Link-time optimisation](two-hosts.md) | `7b6c05d` | `clean`: 0.624 to 0.582 s |
| [Summing while copying](checksum.md) | `7c0cb1a` | `clean`: 0.582 to 0.552 s |
| [The first posts of an exchange wait for the rest](fewer-sends.md) | `77596a2` | 55 to 48 sends a step at 8 x 3; 5% on `clean` |
| [Small arrivals are read on before any is answered](fewer-sends.md) | `e5dabd7` | 4% on `lossy` at 8 x 3 |

Sending small packets twice, easing the budget on delay, and summing arrivals as they are copied gained nothing, and were removed.

## The night, in other conditions

All at 4 hosts x 2. These are slices of **100 steps**, not 500, since the rivals are so slow under loss. Speeds are Sennit's
own, and then through libfabric. The sweep is at `88afee6`, on an idle AMD machine, with 3 runs of each.

![Time against loss](results/first-version/loss.png)

| loss | Sennit | through libfabric | best rival | speed against it |
|---|---|---|---|---|
| 0% | 0.266 (0.262-0.268) | 0.265 (0.254-0.296) | 0.428 (0.410-0.470), ofi-rxm | 1.61; 1.61 |
| 0.01% | 0.287 (0.273-0.287) | 0.302 (0.286-0.302) | 0.482 (0.449-0.546), ofi-rxm | 1.68; 1.60 |
| 0.1% | 0.285 (0.266-0.320) | 0.280 (0.258-0.288) | 0.761 (0.746-0.779), mpi-tcp | 2.67; 2.72 |
| 1% | 0.344 (0.308-0.360) | 0.305 (0.299-0.324) | 1.72 (1.63-1.88), mpi-tcp | 5.00; 5.64 |
| 5% | 0.515 (0.474-0.529) | 0.480 (0.478-0.500) | 3.45 (3.33-3.78), ofi-rxm | 6.70; 7.20 |
| 10% | 0.529 (0.520-0.646) | 0.565 (0.514-0.643) | 7.30 (6.89-10.1), mpi-tcp | 13.79; 12.91 |
| 30% | 1.19 (1.18-1.24) | 1.17 (1.11-1.19) | all over 20 s |  |

The last three rows ran side by side. A contender that passed the limit of 20 s was not tried again at that loss: at 10%,
both UCX and `ofi-rxm`. In [an earlier sweep](results/first-version/loss-earlier.md), on the Intel machine, `ofi-rxm` was the best rival there.

At `88afee6` the skewed all-to-all on `clean` is still lost, with **0.75** of UCX's speed, and 0.83 through libfabric
([5 runs](results/first-version/all-to-all.md) on the idle AMD machine). The rest of this section is older: at `fc0ff1a`, on the Intel machine
(load average 34 to 107) under `chrt -f 1`, with 5 runs of each.

|  | Sennit | through libfabric | best rival | speed against it |
|---|---|---|---|---|
| 6 MB steps, `clean` | 0.502 (0.480-0.543) | 0.485 (0.463-0.499) | 0.493 (0.482-0.709), ofi-rxm | 0.98; 1.02 |
| 6 MB steps, `wire` | 1.23 (1.09-1.32) | 1.26 (1.20-1.31) | 2.32 (2.09-2.62), mpi-tcp | 1.89; 1.85 |
| 6 MB steps, `lossy` | 1.28 (1.18-1.37) | 1.54 (1.21-1.61) | 3.77 (3.49-4.57), ofi-rxm | 2.95; 2.45 |
| one link loses 5% | 0.261 (0.253-0.266) | 0.254 (0.249-0.304) | 2.67 (2.14-3.16), ofi-rxm | 10.23; 10.53 |
| 5% of packets 200 µs late | 0.299 (0.283-0.301) | 0.297 (0.287-0.434) | 0.951 (0.924-1.11), mpi-tcp | 3.18; 3.21 |
| 1 ms round trip | 0.940 (0.897-0.988) | 0.936 (0.901-1.00) | 0.997 (0.994-1.14), ofi-rxm | 1.06; 1.07 |
| skewed all-to-all, `clean` | 0.117 (0.111-0.122) | 0.111 (0.106-0.121) | 0.0975 (0.0926-0.105), mpi-ucx | 0.83; 0.88 |
| skewed all-to-all, `lossy` | 0.320 (0.294-0.330) | 0.294 (0.265-0.302) | 1.64 (1.47-1.87), ofi-rxm | 5.13; 5.58 |
| chains of atomics and reads, `clean` | 0.0564 (0.0507-0.0602) | 0.0599 (0.0500-0.0617) | 0.0786 (0.0670-0.0832), mpi-tcp | 1.39; 1.31 |
| chains of atomics and reads, `lossy` | 0.0760 (0.0714-0.0868) | 0.0788 (0.0740-0.0858) | 1.54 (1.36-1.83), ofi-rxm | 20.32; 19.62 |

Both machines let a socket have the 4 MB that Sennit asks for. With a stock kernel's 208 KB, it loses its lead on `clean`.
These are 200 steps, against `mpi-tcp` and `ofi-rxm` with their buffers unchanged, and the speeds are with 4 MB and with 208 KB.

|  | Sennit, 4 MB | Sennit, 208 KB | best rival | speed against it |
|---|---|---|---|---|
| `clean` | 0.163 (0.150-0.173) | 0.190 (0.163-0.218) | 0.185 (0.181-0.194), mpi-tcp | 1.13; 0.98 |
| `wire` | 0.386 (0.298-0.420) | 0.392 (0.335-0.402) | 0.626 (0.453-0.848), ofi-rxm | 1.62; 1.60 |
| `lossy` | 0.419 (0.354-0.435) | 0.449 (0.379-0.485) | 3.20 (2.71-3.85), ofi-rxm | 7.63; 7.12 |

    compare="sudo chrt -f 1 bench/run compare -c sennit sennit-plugin rivals --steps 100"
    sudo bench/run compare -c sennit sennit-plugin rivals --steps 100 -n sweep --timeout 20 --give-up 1 -r 3
    $compare -n clean wire lossy --step-bytes 6MB
    $compare -n conditions
    $compare -n clean lossy -p all-to-all chain
    $compare -n clean wire lossy --steps 200 -c sennit sennit:SENNIT_SOCKET_BYTES=208K mpi-tcp ofi-rxm

The full tables, in that order: [loss](results/first-version/loss.md), [large steps](results/first-version/large-steps.md),
[conditions](results/first-version/conditions.md), [patterns](results/first-version/patterns.md), [small buffers](results/first-version/small-buffers.md).

## Many processes on one machine

1,000 processes joined in 0.6 s and ran 50 steps in 19 s, with `wrong` 0 (one run, early in the tuning).

    sennit run -n 1000 -- sennit night --steps 50

On 2 cores, 32 ranks use 3.5 times the CPU for each GB that 2 ranks do: 1.23 s (1.13-1.42) against 0.350 (0.332-0.361), over
5 alternating runs at `d87dee8`, on the Intel machine at a load average of about 105. The aim of twice is **missed**. It was 4.7
at `a3085aa`, when Open MPI, told to yield when idle, took 0.78 against 0.33 in one run.

    sudo nice -n -15 taskset -c 14,15 sennit run -n 32 -- sennit night --steps 500

## Two hosts

One rank on each of two netlab hosts, unpinned, with default settings, at `88afee6`: medians and ranges of
[5 interleaved rounds](results/first-version/two-hosts.txt), on an otherwise idle AMD machine, the three
networks at once. `limits` is the kernel's floor: a raw UDP ping-pong, and a stream with a checksum and a copy. Ratios are of
medians, so for times lower is better.

    sudo bench/run two-hosts -r 5 -c limits sennit sennit:--no-more rivals

**clean**

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | 5.90 (4.96-6.13) | - | 11.8 (9.91-12.3) | - | - | 2.09 (1.95-2.86) | 2.09 (1.95-2.86) | 2.09 (1.95-2.86) |
| sennit | 8.65 (7.88-8.87) | 19.1 (12.8-26.9) | 17.0 (14.9-19.9) | 2.22 (1.96-2.46) | 0.439 (0.418-0.625) | 2.72 (2.12-3.11) | 2.24 (1.97-2.56) | 2.16 (2.04-2.58) |
| sennit:--no-more | - | - | - | 1.20 (1.07-1.21) | 0.432 (0.393-0.596) | 2.18 (2.11-2.88) | 2.23 (2.08-2.94) | 2.19 (2.15-3.24) |
| mpi-tcp | 9.95 (8.07-10.1) | 16.7 (12.3-19.7) | 20.0 (16.3-20.8) | 0.117 (0.109-0.140) | 0.0869 (0.0697-0.0914) | 2.83 (2.27-3.20) | 3.01 (2.71-3.52) | 3.27 (3.08-4.23) |
| mpi-ucx | 9.54 (7.87-9.94) | 14.8 (11.3-18.4) | 71.1 (55.6-72.9) | 0.123 (0.120-0.134) | 0.0755 (0.0658-0.114) | 2.87 (2.55-4.55) | 2.52 (2.35-4.04) | 2.46 (2.35-4.00) |
| ofi-rxm | 10.9 (8.80-11.0) | 17.1 (14.0-22.8) | 22.0 (17.7-22.6) | 0.127 (0.114-0.148) | 0.0606 (0.0583-0.0821) | 3.01 (2.40-4.91) | 2.54 (2.21-3.17) | 3.26 (2.96-3.89) |
| sennit / floor | 1.47x | - | 1.44x | - | - | 1.30x | 1.07x | 1.03x |
| sennit / best rival | 0.91x | 1.29x | 0.85x | 17.48x | 5.05x | 0.90x | 0.74x | 0.66x |
| sennit:--no-more / floor | - | - | - | - | - | 1.04x | 1.07x | 1.05x |
| sennit:--no-more / best rival | - | - | - | 9.45x | 4.97x | 0.72x | 0.74x | 0.67x |

**wire**

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | 6.78 (5.84-7.04) | - | 13.6 (11.7-14.1) | - | - | 0.638 (0.613-0.663) | 0.638 (0.613-0.663) | 0.638 (0.613-0.663) |
| sennit | 9.43 (8.65-9.79) | 17.8 (12.4-24.1) | 18.6 (17.3-20.6) | 1.94 (1.75-2.14) | 0.150 (0.137-0.169) | 0.640 (0.479-0.658) | 0.646 (0.525-0.732) | 0.646 (0.626-0.739) |
| mpi-tcp | 11.0 (8.94-12.4) | 18.8 (17.2-27.8) | 22.3 (21.6-28.3) | 0.106 (0.0728-0.124) | 0.0585 (0.0492-0.0640) | 0.604 (0.506-0.624) | 0.607 (0.568-0.705) | 0.619 (0.584-0.644) |
| mpi-ucx | 11.0 (10.9-12.3) | 17.7 (16.3-22.7) | 63.4 (61.0-78.5) | 0.104 (0.101-0.107) | 0.0501 (0.0470-0.0632) | 0.750 (0.676-0.775) | 0.733 (0.550-0.818) | 0.681 (0.622-0.749) |
| ofi-rxm | 11.7 (11.4-11.8) | 23.4 (20.1-27.3) | 24.2 (24.0-34.3) | 0.109 (0.0884-0.124) | 0.0480 (0.0463-0.0563) | 0.584 (0.490-0.598) | 0.633 (0.589-0.652) | 0.669 (0.589-0.751) |
| sennit / floor | 1.39x | - | 1.37x | - | - | 1.00x | 1.01x | 1.01x |
| sennit / best rival | 0.86x | 1.01x | 0.83x | 17.80x | 2.56x | 0.85x | 0.88x | 0.95x |

**lossy**

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | - | - | - | - | - | 0.575 (0.557-0.594) | 0.575 (0.557-0.594) | 0.575 (0.557-0.594) |
| sennit | 9.84 (8.88-11.2) | 42.1 (41.1-46.9) | 19.1 (17.5-26.9) | 1.80 (1.61-2.00) | 0.134 (0.117-0.139) | 0.563 (0.546-0.604) | 0.561 (0.532-0.606) | 0.569 (0.389-0.631) |
| mpi-tcp | 11.2 (9.53-14.4) | 5710 (5470-5860) | 23.3 (19.2-23.8) | 0.199 (0.146-0.226) | 0.0604 (0.0592-0.0695) | 0.400 (0.375-0.425) | 0.410 (0.330-0.452) | 0.379 (0.327-0.421) |
| mpi-ucx | 11.4 (9.07-13.2) | 5750 (5350-5870) | 82.7 (81.9-108) | 0.265 (0.182-0.347) | 0.0697 (0.0664-0.0759) | 0.510 (0.435-0.519) | 0.474 (0.452-0.500) | 0.492 (0.439-0.505) |
| ofi-rxm | 12.6 (12.2-12.8) | 5650 (5250-7450) | 25.0 (21.1-28.4) | 0.0995 (0.0470-0.253) | 0.0557 (0.0523-0.0627) | 0.437 (0.393-0.455) | 0.414 (0.363-0.436) | 0.415 (0.395-0.451) |
| sennit / floor | - | - | - | - | - | 0.98x | 0.98x | 0.99x |
| sennit / best rival | 0.88x | 0.01x | 0.82x | 6.79x | 1.92x | 1.10x | 1.18x | 1.16x |

| aim | result |
|---|---|
| 8-byte latency within 1.2 times the floor | **Missed:** 1.47 times on `clean`. |
| and below every rival's | Met, though the ranges overlap. The 99th percentile without loss is no better than theirs. |
| On `lossy`, a 99th percentile within 10 times the median | Met: 4.3 times. The rivals' is about 500 times. |
| Fetch-add within 1.2 raw round trips | **Missed:** 1.44, though ahead of every rival. |
| Window of 64: 8 times the best rival at 8 bytes | Met with `more` on `clean` (17) and `wire` (18); without it, see below. **Missed** on `lossy` (6.8), where TCP is faster than without loss. |
| and 3 times at 4 KiB | Met on `clean` (5.1). **Missed** on `wire` (2.6) and `lossy` (1.9), where Sennit is within 5% of the floor's bytes. |
| 1 MiB at 90% of the floor | Met everywhere: 0.98 to 1.30 times. But without loss **TCP is faster**: Sennit has 0.66 to 0.95 of the best rival's rate. |
| No dip where the protocol changes | Met, as below. |
| 90% of 64 MiB overlaps with computing | Met narrowly, with two cores set aside for each rank: sends 94% (0-96), reads 91% (88-92), writes 93% (16-94). **Missed** unpinned on the AMD machine: 88% (44-100), 93% (54-100) and 69% (19-100). |

Sennit's rates are with `more` set on all but the last post of a run. MPI has no such hint, and libfabric was not given its
own. Without the hint the 8-byte rate on `clean` is 9.4 times the best rival here, and **on the Intel machine it missed the aim
of 8 times**: 1.94 M/s (1.50-2.15) at 8 bytes is 7.0 times the best rival,
where with it the same run gave 3.71 (3.39-3.94). At 4 KiB it is 4.2 times against 4.7. That was at `e1a4cc1`, at a load of 40:

    sudo bench/run two-hosts -n clean -r 5 -c sennit sennit:--no-more rivals

The changes from `e705e03` to `88afee6` cost nothing that ten alternating rounds on `clean` and `lossy` could show: all medians
are within 6%, and all ranges overlap. On `clean`, either build's 4 KiB rate is about 0.47 M/s in most runs and 0.67 in a few,
so a few runs can show a difference that is not there.

Overlap is `sennit bench overlap --sizes 64M --op OP` on `clean`, 5 runs each. It compares two timings, and on the AMD machine the
transfer alone took anything from 20 to 32 ms, so single runs say little.

Sends by size, on `clean`, pinned, on the AMD machine at `eb14585`: medians of 5 runs of `sennit bench bandwidth --sizes ...`, which
ranged up to a third either way. A packet holds 1,448 bytes and a burst 62 KiB; 256 KiB of a message may travel unmatched.

| bytes | 1K | 1500 | 2K | 4K | 8K | 16K | 32K | 64K | 128K | 256K | 257K | 1M | 4M |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| GB/s | 1.04 | 1.17 | 1.31 | 1.64 | 1.87 | 1.96 | 2.09 | 2.10 | 2.17 | 2.17 | 2.22 | 2.22 | 2.10 |

[The journal](two-hosts.md) has where the time goes, and what was tried.

## One host

Two processes pinned to two cores, with default settings, at `88afee6` on an idle AMD machine: medians and ranges of 3
interleaved runs. **Here Sennit loses every test.** The older code does no better, so the difference from the second
table below does not come from a change in the library.

    sudo bench/run one-host -r 3 -c sennit sennit:build=BUILD_OF_f61a53a ucx mpi mpi-ucx libfabric

| | 8 B latency, µs | 8 B, M/s | 4 KB, M/s | 1 MiB, one buffer, GB/s | 1 MiB, 64 buffers, GB/s |
|---|---|---|---|---|---|
| Sennit | 0.723 (0.481-0.801) | 7.48 (6.50-7.74) | 0.611 (0.474-0.618) | 8.36 (6.25-8.47) | 4.15 (3.88-4.33) |
| Sennit at `f61a53a` | 0.866 (0.774-1.09) | 7.23 (5.37-7.42) | 0.619 (0.502-0.631) | 8.22 (7.33-8.66) | 4.13 (4.13-4.37) |
| UCX 1.13, `ucx_perftest` | 0.578 (0.157-0.582) | 7.25 (6.58-12.4) | 0.985 (0.982-3.37) | 9.88 (8.90-10.6) | |
| Open MPI 4.1.4 | 0.417 (0.162-0.433) | 7.99 (7.79-8.13) | 0.349 (0.331-0.391) | 9.83 (9.24-11.0) | 4.77 (4.40-5.26) |
| Open MPI over UCX | 0.596 (0.184-0.604) | 6.44 (5.58-10.0) | 0.964 (0.934-2.20) | 9.92 (9.02-10.6) | 5.02 (4.23-5.09) |
| libfabric 1.17, `shm` | 0.862 (0.286-0.884) | 2.89 (2.36-3.90) | 0.667 (0.573-1.94) | 10.7 (9.42-11.2) | 4.86 (4.30-4.95) |
| Sennit's speed against the best | 0.58 | 0.94 | 0.62 | 0.78 | 0.83 |
| the same in another comparison, with the cores close | 0.38 | 0.55 | 0.22 | 0.72 | 0.83 |

A cache line took 229 ns between the cores (33-248). In the other comparison, made while an application ran on other cores, it
took 54 ns (43-250). That nearly trebled UCX's rate at 4 KB, to 2.78 M/s, and left Sennit's at 0.613; why is not known.

The second table is older, from the Intel machine, on the code of `f61a53a`: medians and ranges of 5 interleaved
runs. The virtual machine was busy (load average about 90), so every contender's main thread had real-time priority. That
also kept Sennit's progress thread, which wakes once a millisecond, off its core. A cache line took 65 ns between the cores
(47-172); the slow ends of the ranges are the moments when the cores were far apart or shared.

| | 8 B latency, µs | 8 B, M/s | 4 KB, M/s | 1 MiB, one buffer, GB/s | 1 MiB, 64 buffers, GB/s |
|---|---|---|---|---|---|
| Sennit | 0.432 (0.423-0.641) | 9.91 (7.19-9.98) | **2.31** (1.06-2.48) | 15.6 (13.1-15.9) | **8.98** (4.16-9.60) |
| UCX 1.13, `ucx_perftest` | 0.370 (0.356-1.02) | 6.84 (3.82-6.97) | 2.10 (0.819-2.34) | 16.1 (15.6-17.5) | |
| Open MPI 4.1.4 | 0.353 (0.334-0.772) | 13.2 (5.25-13.4) | 0.918 (0.903-0.932) | 16.7 (16.0-19.0) | 4.29 (3.64-8.75) |
| Open MPI over UCX | 0.404 (0.349-1.11) | 8.88 (3.54-9.46) | 2.03 (1.96-2.22) | 16.8 (14.8-17.6) | 3.95 (3.69-6.70) |
| libfabric 1.17, `shm` | 0.598 (0.574-1.17) | 2.58 (1.18-2.75) | 0.658 (0.322-0.710) | **17.2** (16.3-18.5) | 5.19 (3.67-7.65) |
| libfabric main (`af8ddbe92`), `shm` | **0.297** (0.278-0.676) | **14.7** (4.40-15.7) | 1.33 (0.563-1.41) | 16.8 (15.3-17.0) | 4.45 (3.66-8.15) |
| Sennit's speed against the best | 0.69 | 0.67 | 1.10 | 0.91 | 1.73 |

    sudo bench/run one-host --realtime --libfabric FOLDER_OF_ANOTHER_LIBFABRIC

There Sennit wins at 4 KB, and on large messages whose bytes are not already in the receiver's cache. It loses on 8-byte
messages, where the aim was to be level: every send waits for its receipt (P1), while the rivals' small sends are done once
copied. It also loses a little when one unchanged buffer is sent again and again. The 8-byte rate is with `more` set on
all but the last post of a run; without, it was about 6.5 M/s. [The journal](one-host.md) has what was tried.

## Real machines

These were shared virtual machines of one core and 4 GB, with 8 ranks on each, and every fourth on `direct`. The MTU was
1500 and the round trip 1.1 ms. Traffic went through tunnels that use the same core, so the processor sets the pace, and
speeds vary between machines and minutes. Each figure is one run; where there were two, both are given. Settings are the
defaults unless named. Every run that finished had `wrong` 0.

**The night has not run on 1,000 machines.** It needs a path between every two, and on the 1,000 that we had, 28% of the
pairs did not answer plain UDP once all were tried. 8,000 processes finished it on 247 machines, but **only with a longer
deadline**. What was then changed for the default one has been shown in the simulator alone.

| 1% of the night | commit | join, s | wall, s | p99 step, ms | MB/s a machine | library, MiB a machine |
|---|---|---|---|---|---|---|
| 8 machines, before the changes that they led to | `7462151` | 0.10 | 13.6 | 667 | 29.5 | 47 |
| 8 machines | `fca9452` | 0.21, 0.13 | 10.5, 10.7 | 554, 437 | 38.1, 37.5 | 49 |
| 8 machines, other ones | `e705e03` | 0.29 | 12.3 | 494 | 32.5 | 49 |
| 64 machines | `fca9452` | 0.33, 0.45 | 19.8, 19.8 | 1,169, 871 | 20.3, 20.3 | 33, 34 |
| the same, `tcp;ofi_rxm` tuned (BBR, cubic) | | 2.1, 4.3 | 36.3, 41.4 | 1,709, 2,212 | 11.1, 9.7 | 899 |
| 64 machines, 1% loss | `dabf521` | 0.31, 0.74 | 27.1, 25.3 | 841, 965 | 14.8, 15.9 | 36 |
| the same, `tcp;ofi_rxm` tuned (BBR, cubic) | | 11, 3.0 | 117, 125 | 4,872, 4,006 | 3.4, 3.2 | 900 |
| 248-250 machines | `dabf521` | | failed, 4 of 4 | | | |
| 242 machines, `SENNIT_PEER_TIMEOUT=120s` | `dabf521` | 1.2 | 60.3 | 26,961 | 6.6 | 33 |
| **247 machines** | `fd8a3b2` | 2.0 | 32.0 | 1,734 | 12.5 | 32 |
| 8,000 processes on 247 machines | `fd8a3b2` to `08d1b1c` | | **failed, 4 of 4** | | | |
| the same, `SENNIT_PEER_TIMEOUT=30s` | `08d1b1c` | 1.4 | 160 | 8,774 | 10.2 | 165 |
| **64 machines, the whole night** | `fca9452` | | 1,692 | 791 | 23.8 | 84 |

- The whole night moved 2.57 TB and 84.7 million messages, and no session failed.
- Memory is the sum over a machine's ranks, so shared pages count several times. A join includes waiting for the last
  machine to start, which was 9 s of the rival's 11.
- The rival had `rto_min` at 1 ms and its default 16 KB buffers, as larger ones ran out of memory. It polls while it
  waits, which 8 ranks on a core make costly, and it has no shared memory.
- In several clusters, a few machines could not reach some of the others for
  minutes, by plain UDP or TCP either. Sennit then reports `peer_unreachable`. That ended the four runs on 248-250, and three
  more on 64. For the runs on 242 and 247, such machines were left out.
- The jobs of 8,000 failed for another reason, which was ours: rank 0, which shares a core with 32 others, was given up in the
  first gather. [The journal](rate-contract.md#on-real-machines-the-root-drowned-all-the-same) has what was tried.

On **1,000 machines**, at `88afee6`, one run each:

| | aim | found |
|---|---|---|
| 8,000 processes join | 60 s after the last has started | **1.1 s**, with three collectives and the exit |
| bytes a second for each machine in the night | 70% of those at 64 | **not run**. At 247 machines it is 62%, which misses already |
| 999 machines send to one | 80% of the goodput of 8 | **76%, missed**: 0.48 against 0.63 Gbit/s, with two other jobs on the senders. 246 had 108% |
| four processes exchange messages with 8,000 | 32 MiB each | **no figure**: see the next row. Rank 0 of the night of 8,000 had 17.8 MiB |
| no live peer is declared dead | | **missed**: those four were given up. With a deadline of 60 s none was, but the run was stopped unfinished after 95 s |

Under faults, recorded and checked by [`sennit chaos`](../docs/internals/chaos.md#on-a-cluster):

| machines | commit | faults | operations | violations | longest time to an error |
|---|---|---|---|---|---|
| 8 | just before `fca9452` | 1 crashed, 1 paused, 2 cut off | 2.9 million | 0 | 8.54 s |
| 8 | `e705e03` | 1 crashed, 1 paused, 1 cut off, 1 replaced by an empty one | 3.5 million | 0 | 8.56 s |
| 64 | `fca9452` | 2 crashed, 1 destroyed, 2 paused, 4 cut off (one of them one way) | 42.8 million | 0 | 8.58 s |
| 64, 1% loss | `dabf521` | 1 crashed, 1 paused, 1 replaced by an empty one | 71.5 million | 0 | 8.54 s |
| 1,000 | `88afee6` | 1 crashed, 1 destroyed, 2 paused, 2 cut off; none replaced | 951 million | **not clean**, see below | 8.67 s |

Most operations are peeks that find nothing. A destroyed or replaced machine's records are lost with it. The moment of a
cut is known to within 1.3 s, and that of the replacement only to within 25 s; the check counts from the latest
possible one, so times to an error after those may have been longer.

On the 1,000, no byte was wrong, doubled or out of order. But the clocks were not measured, and the check compares them.
If they agree within 0.1 s, as it assumed for the smaller runs, it reports 149 violations of P1, one of P5 and 500 needless
failures. They did not: 35 messages were delivered before their sender had started, and an independent reading found that one
offset for each machine, 0.24 s apart at most, puts all 217,000 causal pairs in order. With 0.25 s allowed, P1 to P5 hold and 9
needless failures remain; with 0.5 s, 7. **Those 7 are unexplained.** Two neighbouring machines gave each other up twice in the
first 17 s, when no fault had been made, which also counts as a lack of progress. A path that held packets would explain
that, and so would a stuck handshake. The times of the faults are known only to within 8 to 32 s, bar one pause. The records of
192 of about 8,000 lives are missing: 8 with the destroyed machine, and 184 by mistakes in collecting them.

[The raw results](results/first-version/real-machines.json) have these runs and the failed ones, and [the checker's reports](results/first-version/real-machines-chaos.txt)
the faults. On each machine, with `sennit` in the path, one `SENNIT_KEY`, and `I` counting from 0:

    bench/machine first-host:7000 64 $I results/night sennit night --fraction 0.01 --json
    ip route replace $SUBNET dev $DEVICE rto_min 1ms congctl bbr
    FI_TCP_IFACE=$DEVICE bench/machine first-host:7001 64 $I results/rival \
      night-libfabric '--provider=tcp;ofi_rxm' --fraction 0.01 --json
    bench/run machine-chaos hosts $I $UNTIL /dev/shm/records results/chaos --reach 3 --stride 37 --rate 100

For the larger runs, with `RANKS=1` for the incast, and `JOB_RANKS=8000` to put the night of 8,000 on fewer machines:

    bench/machine first-host:7002 1000 $I results/join build/tests/job_rank ring
    bench/machine first-host:7003 1000 $I results/incast sennit bench incast --senders 8,999 --sizes 256K --volume 256M --json
    JOB_RANKS=8004 bench/machine first-host:7004 1000 $I results/peers sennit bench peers --hubs 4 --rest .5 --rounds 1 --json

## At scale

This was the page on scale at cb1e891, with the targets of that time. [The present figures](../docs/scale.md) replace it.

Per-peer state, incast and the flood of early messages each have a scenario that anyone can run. Each also runs under
the naive policy (`--naive`: a fixed window of 128 packets for every peer, one fixed 200 ms timer, no bound on
buffering), to show that the scenario does break something.

### Simulated

**Every figure in this section is simulated**: the shipped protocol code with default settings, on the model that
[simulator.md](../docs/internals/simulator.md) describes. Links run at 10 Gbit/s, with a 50 µs round trip and 128 KB at each switch port.
They were taken at commit 55537e4, with one network seed, unless another is named. Every command takes `--json`.

#### State

One process talks to N others. Memory is the heap that the library holds for that process: the largest of about 15
samples while everyone sends it 4 KB, and it them, in one instant. Code, stacks and shared-memory rings are not in it.

| `sennit sim peers --loss 1` | | target |
|---|---|---|
| a contacted, idle peer | 102 to 106 B | 128 B |
| turns of the progress loop in an idle minute | 0 | |
| liveness traffic, with a receive posted for each of 8,000 peers | 0.12% of the link | 1% |
| 8,000 active | 12.8 MiB | 32 MiB |
| 8,000 active, `--size 256k` | 15.1 MiB | 32 MiB |
| the same, `--naive --naive-timeout-ms 20` (at b8ddd7e) | 1,340 MiB | |
| `--peers 100000 --any-source` | 34.6 MiB | 48 MiB |
| `--peers 100000`, receives that name their peer | 43.6 MiB | 48 MiB |

In the last row only 32,768 receives fit the queue, so two thirds of the messages come early. Nearly every peer then has
something under way, and its state is folded while it waits: see [journal/busy-peers.md](busy-peers.md).

#### Whole clusters

| | virtual time | packets for each process and step | the simulator took |
|---|---|---|---|
| `sennit sim night --ranks 512 --steps 50 --threads 2` | 553 ms; steps 8.3 ms median, 35.9 ms at most | 1,118 | 106 s |
| `sennit sim night --ranks 8000 --steps 50 --threads 8 --seed 2 --network-seed 2` (403 GB) | 643 ms; steps 9.7 ms median, 41.0 ms at most | 1,140 | **8 min 48 s**, 27 GiB |
| the same with the default seeds, at ad7c0f2 | 644 ms; steps 9.6 ms median, 41.4 ms at most | 1,148 | 7 min 20 s, 27 GiB |
| and with `--threads 32`, at 55537e4 | 1,063 ms; steps 10.0 ms median, 58.9 ms at most | 1,154 | 3 min 19 s, 27 GiB |
| `sennit sim all-to-all --ranks 8000 --threads 8` (64 million messages of 64 B, all first contacts; at b8ddd7e) | 37.7 ms | | 10 min, 19.1 GiB |

The first two rows are at 4f3d9b1. The night moves and checks every byte. At 8,000 ranks its busiest ports need 405 ms;
[journal/rate-contract.md](rate-contract.md#before-the-contract-the-gather-of-8000) tells why it had taken 1,063, and what happens to the gather when hosts are slow.
The run with 32 threads, made once, had 32 idle cores (AMD EPYC) and meets the target of 5 minutes; **eight busy cores do
not**. Packets for each process grow by 2.0% from 512 to 8,000 processes (target: 20%). The all-to-all is within its 30
minutes and 20 GiB.

#### Incast

Every sender sends one message in the same instant, timed to the last completion. Goodput is measured against the UDP
payload that the link can carry, so Sennit's own headers count against it. *Machine* is
`--senders 7992 --receivers 8 --per-host 8`. No sender starved and no peer was declared dead in any run of Sennit's own policy.
This section is at 4f3d9b1, but for the naive policy.

| `sennit sim incast` | `--size` | open sessions | `--first-contact` | `--loss 30` | `--naive` |
|---|---|---|---|---|---|
| 999 to one | 4k | 1.15 × the ideal time | 3.0 × | | 404 × |
| | 64k | 97% goodput, 0.2% drops | 95%, 1.9% | 78% | 1.0%, 88% |
| | 1m | 97%, 0.01% | 97%, 0.4% | 81% | 0.7%, 80%; 19 sends fail |
| machine | 4k | 1.15 × | 1.3 × | | |
| | 64k | 96%, 1.8% | 95%, 13% | 93% | 0.3%, 92%; 1,348 sends fail |
| | 1m | 96%, 0.3% | **82%, 59%** | 94% | |

The targets, on open sessions, are 2 ×, 90% with under 3% drops, and 70% of what the lossy link can still carry. At 30%
loss with 64 KB the unluckiest sender decides; 30 seeds (`--network-seed` 301 to 330) gave 73% to 81%, but on code just
before, **two of 90 missed, with 69%**. With a 1 ms timer the naive policy keeps 76%
goodput at 64 KB, but drops 95% of its packets.

With the bottleneck in mid-network (target: 85%):

| `sennit sim incast --size 1m` | goodput | drops |
|---|---|---|
| `--trunk-gbit 2` (999 senders, one receiver) | 97% | 0.01% |
| `--trunk-gbit 2 --senders 1 --size 256m` | 98% | 0.06% |
| `--trunk-gbit 10 --senders 64 --receivers 8` | 96% | 2.2% |
| `--trunk-gbit 10 --senders 256 --receivers 64` | 88%; **84.6%** on code just before | 34% |
| `--trunk-gbit 10 --senders 512 --receivers 512` | 88%; **84%** at 23985f5 | 60% |

No receiver's budget goes below six packets, so dozens of receivers behind one trunk overfill its queue. The trunk stays
busy, but other traffic on it would suffer. [journal/incast.md](incast.md) compares the alternatives.

#### Flood

100 senders offer their messages to a receiver that posts nothing for 30 s. In both runs nobody was declared dead, and
everything then arrived in order, at about 9 Gbit/s.

| `sennit sim flood` | receiver | each sender | |
|---|---|---|---|
| 10 million of 4 KB | 11.3 MiB | 5.2 MiB | each sender is told to try again after 32,768 |
| `--messages 10000 --size 8m` | 8.0 MiB | 0.3 MiB | all are accepted, and wait at their senders |
| `--naive --messages 1000000` (a tenth; at b8ddd7e) | 4,137 MiB | 1.8 MiB | |
| `--naive --messages 400 --size 8m` (a 25th) | 3,215 MiB | 0.3 MiB | |

### Between real processes

`sennit bench peers`, `incast` and `flood` run as the ranks of a job, on netlab or on a cluster, and take `--json`. They
check every byte, and exit with a failure if an operation fails, anything is wrong or a live peer is given up.
`bench/run scale` (as root) runs all that follows. The machine had 32 cores and a load of 60 to 180 from other work.

Memory is the process's peak resident size from the kernel, less what it had before it joined and its own buffers. It
includes the job's two endpoints beside the one that is measured. `its_own_MiB` divides shared pages among their users.

```text
sennit bench peers --hubs 4                                  # one rank on each of 4 machines deals with all the others
sennit bench incast --senders 8,999 --sizes 1M --volume 1G   # senders are spread, one to a machine first
sennit bench flood --messages 10000000 --size 4K
```

#### State

`bench/run scale peers`: one hub, and 8,000 real endpoints in 32 processes. Three runs on each network.

| | `wire` | `lossy` (1%) | target |
|---|---|---|---|
| an idle peer: growth of resident memory from 2,000 peers to 8,000 | 112, 113, 115 B | 122, 125, **128.3** B | 128 B |
| latency among them, against a twin with one peer, in turns | -2.1% to +0.6% | -1.5% to +1.8% | 5% |
| CPU while idle (the last run: in the others the benchmark's own signals woke it) | 0.013% | 0.014% | 0.1% |
| all exchange 8 B, 4 KB and 32 KB with the hub at once | 19.7 to 20.8 MiB | 19.6 to 20.7 MiB | 32 MiB |

Nobody was given up, nor with `SENNIT_SOCKET_BYTES=208K` at the hub. It is not frugal, though. Messages that fit one packet
need no grant, so 8,000 at once overflow the hub's socket, and a quarter to two fifths of all packets are then repeats.

#### Incast

`bench/run scale --realtime incast`: 999 processes on 125 hosts send one message each to another host, on `shallow`. The
figures are payload as a share of the port's 1 Gbit/s, of which headers leave 95.6%: the median of three rounds, and the
worst. The clock starts before the signal to send, which is much of the time at 4 KB. Nobody was given up.

| target: 85% | 4 KB | 64 KB | 1 MiB | repeats at 1 MiB |
|---|---|---|---|---|
| Sennit | 72 (70) | 94 (94) | 93 (92) | 0.3% |
| with a stock 208 KB socket buffer | 52 (43) | 92 (90) | 94 (94) | 0.05% |
| with a `direct` receiver | 65 (23) | 91 (91) | 94 (94) | 0.1% |
| to 8 receivers on that host | 54 (52) | 91 (91) | 94 (94) | 0.7% |
| first contact | 39 (27) | 93 (92) | 94 (93) | 0.2% |
| plain TCP, 1 ms timer, CUBIC | 41 (39) | 91 (90) | 91 (91) | 6.5% |
| the same with BBR | 39 (33) | 17 (16) | 69 (63) | 14% |
| CUBIC, first contact | 3 (3) | 45 (25) | 89 (89) | 6.1% |

`--realtime` gives the receiver's host priority, for TCP too, as if it had its own cores. **Without that the target is
missed on this busy machine**: 59% to 73% at 64 KB, and 77% to 91% with larger messages (worst round: 39%; first contact:
42% and 53%), where CUBIC kept 89% and 92%. Grants come from the receiving process, so the link idles when that waits for
a core for longer than the queue lasts, a millisecond. TCP's acknowledgements come from the kernel.

One run without priority on the machine when it was idle, at `2a20d90`, gave 86% at 64 KB and 94% at 1 MiB; with the stock
buffer 85% and 94%; and with a `direct` receiver **75%** and 93%. At 4 KB it gave only 30%, 19% and 8%, with 1,008 processes
waking on 32 cores. It was stopped before TCP's turn. At 4f3d9b1, without priority and at a load of about 20, 4 KB, 64 KB
and 1 MiB gave 24%, **78%** and 88%, and at first contact 12%, **63%** and 88%.

`bench/run scale sharing`: one Sennit flow and one kernel CUBIC flow into one port. Each should keep 30%. The shares are of
the bytes that each host sent, so they include what the port then dropped.

| queue | 128 KB | 512 KB | 2 MB |
|---|---|---|---|
| Sennit, CUBIC | 47%, 53% | 52%, 44% | 53%, 45% |

#### Flood

`bench/run scale flood`: 100 senders, and a receiver that posts nothing for 30 s. Nobody was given up, and everything then
arrived in order. The target is 32 MiB.

| | receiver | largest sender | told to try again | drained in |
|---|---|---|---|---|
| udp, 10 million of 4 KB | 13.3 MiB | 7.0 MiB | 252,555 times | 141 s |
| udp, 10,000 of 8 MiB | 9.4 MiB | 1.8 MiB | all fit the queue | 35 s |
| shm, 10 million of 4 KB | 24.7 MiB | 7.2 MiB | 1,092,172 times | 43 s |
| shm, 10,000 of 8 MiB | 19.3 MiB | 2.1 MiB | all fit the queue | 48 s |

20,000 `MPI_Isend`s, a barrier and then the receives, last message first, is a test: `tests/bindings/libfabric/programs/deep_queue.py`.

#### Matching

A million entries against a thousand, for each message, through whole endpoints and with an ignore bit. The target is 3.
`build/bin/micro-messaging --benchmark_filter='matching<Endpoints'`, medians of 5 and 3 runs:

| | early, reverse | posted, reverse | early, random | posted, random |
|---|---|---|---|---|
| shm | 1.8 | 2.2 | **3.5: missed** | **3.6: missed** |
| `SENNIT_PROVIDERS=udp` | 1.5 | 1.4 | 1.6 | 2.0 |

[journal/scale.md](scale.md) tells what these runs found.

## The baseline

The commit tagged `baseline` is the first on which the night ran correctly from start to finish, over shm, udp and
direct and on all four of netlab's profiles. Nothing had been tuned. The night's traffic is fixed from here on.

It is `dc94c9b`. These are 500 steps on 4 hosts x 2 ranks, with the median and range of 5 runs (3 on `shallow`), taken in
turn with the rivals on a shared 32-core virtual machine that was heavily loaded. `wrong` was 0 in all.

| | wall, s | 99th-percentile step, ms | CPU s/GB | best tuned rival's wall, s |
|---|---|---|---|---|
| clean | 1.44 (1.09-2.40) | 5.66 | 2.94 | 0.636 (0.611-0.744) |
| wire | 3.64 (2.33-7.15) | 17.0 | 5.09 | 1.77 (1.52-2.11) |
| lossy | 2.54 (2.49-5.32) | 10.8 | 5.38 | 7.93 (7.15-8.55) |
| shallow | 8.69 (8.55-11.6) | 40.5 | 16.5 | 9.56 (9.46-9.64) |

So the untuned library already won under loss and took twice as long without it. (`wire` ran at the busiest time, which is
why it shows slower than `lossy`.) Computing, counted by each step's slowest rank, is about 0.13 ms a step: 5% of the time
on `clean`. To measure against this commit, build it in a folder of its own, and run

    bench/run compare -c sennit sennit:build=THAT/FOLDER rivals

### Why this job, and this number

The library exists for one lab's night, so the night is the benchmark. Its volume is no difficulty: 40 TB over eight hours
is 11 Mbit/s a machine. But it moves in lock step, so the slowest message of each step sets the pace, and at 8,000
processes every step loses a packet somewhere. Streams and ping-pongs show neither. Hence the number is the wall time of a
slice, and after it the 99th-percentile step.

The first guess was to measure at 1% loss against stock TCP. That mostly measures TCP's 200 ms timer: here no stock rival
finished in 30 s what a tuned one does in 8. And random loss is a stress case, while full switch queues are everyday. So
the measure is against [tuned rivals](rivals.md), on all four profiles alike.

### The first comparison

[The present figures](../docs/performance.md) replace these, which are from early in the tuning.

500 steps of [the night](../docs/night.md) on 4 netlab hosts with 2 ranks each, at commit `cc22284`. The figures are seconds: the
median and range of 5 interleaved runs (3 on `shallow`). The machine, a virtual one of 32 cores, was shared and heavily
loaded, with a load average of 34 to 229. Every run that finished had `wrong` 0.

| | clean | wire | lossy | shallow |
|---|---|---|---|---|
| Sennit | **0.573** (0.551-0.659) | 2.65 (1.28-6.05) | **1.44** (1.12-1.96) | **8.36** (8.14-8.55) |
| Sennit through libfabric | 0.631 (0.529-0.717) | **1.71** (1.60-2.34) | 1.48 (1.45-1.79) | 8.74 (8.31-9.78) |
| Sennit at `baseline` | 1.44 (1.09-2.40) | 3.64 (2.33-7.15) | 2.54 (2.49-5.32) | 8.69 (8.55-11.6) |
| Open MPI, tuned TCP and shared memory | 0.636 (0.611-0.744) | 2.12 (1.94-2.37) | 8.23 (7.65-8.96) | 9.88 (9.65-10.0) |
| Open MPI over UCX, tuned TCP | 1.01 (0.999-1.19) | 2.53 (2.43-2.82) | 13.1 (12.0-19.4) | 11.6 (11.6-12.1) |
| `tcp;ofi_rxm`, tuned TCP | 0.645 (0.622-0.677) | 1.77 (1.52-2.11) | 7.93 (7.15-8.55) | 9.56 (9.46-9.64) |

These ran once each, afterwards, and so not in turn with those above:

| | clean | wire | lossy | shallow |
|---|---|---|---|---|
| Open MPI, stock TCP and shared memory | 0.557 | 4.13 | over 30 | over 30 |
| Open MPI over UCX, stock TCP | 0.831 | 10.4 | over 30 | over 30 |
| `tcp;ofi_rxm`, stock TCP | 0.618 | 7.05 | over 30 | over 30 |
| `udp;ofi_rxd` | crashed | crashed | crashed | crashed |

Sennit lost on `wire`. Those runs met the heaviest load, and its times spread far more than those of the rivals, which spin
as they wait. That led to [waiting.md](waiting.md). Every run is in `docs/results/first-comparison.json` at `fc0ff1a`.
