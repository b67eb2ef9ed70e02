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

    bench/compare -c sennit sennit:build=THAT/FOLDER rivals

## Why this job, and this number

The library exists for one lab's night, so the night is the benchmark. Its volume is no difficulty: 40 TB over eight hours
is 11 Mbit/s a machine. But it moves in lock step, so the slowest message of each step sets the pace, and at 8,000
processes every step loses a packet somewhere. Streams and ping-pongs show neither. Hence the number is the wall time of a
slice, and after it the 99th-percentile step.

The first guess was to measure at 1% loss against stock TCP. That mostly measures TCP's 200 ms timer: here no stock rival
finished in 30 s what a tuned one does in 8. And random loss is a stress case, while full switch queues are everyday. So
the measure is against [tuned rivals](rivals.md), on all four profiles alike.
