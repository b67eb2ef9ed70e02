# The baseline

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

## Why this job, and this number

The library exists for one lab's night, so the night is the benchmark. Its volume is no difficulty: 40 TB over eight hours
is 11 Mbit/s a machine. But it moves in lock step, so the slowest message of each step sets the pace, and at 8,000
processes every step loses a packet somewhere. Streams and ping-pongs show neither. Hence the number is the wall time of a
slice, and after it the 99th-percentile step.

The first guess was to measure at 1% loss against stock TCP. That mostly measures TCP's 200 ms timer: here no stock rival
finished in 30 s what a tuned one does in 8. And random loss is a stress case, while full switch queues are everyday. So
the measure is against [tuned rivals](rivals.md), on all four profiles alike.

## The first comparison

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
