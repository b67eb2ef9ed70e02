# The release's figures

These runs lie behind [the page on performance](../docs/performance.md). [A file](results/release-0.5.txt) has every run, and [an earlier page](speed-of-0.5.md) has the aims, of which nearly all are still missed.

## Method

All versions were release builds with LTO and default settings, and took turns in rotating order. 06e6643e had the newer benchmarks added.
One AMD EPYC machine of 32 cores ran 5834d990 in three rounds (seeds 536107, 585563 and 824097; `bench/trial.py` in d770470e). Its cores waited for the host for 1 to 3 s in rounds of 435 s.
Another ran 4dfa1f09 for the small messages between two hosts, one host and the collectives, in four rounds (the script is in cb8827ae). Its cores waited for 32, 28, 0.7 and 2.9 s in rounds of 65 s, and for 7 s in the 34 s of the sweeps on one host. The disturbed rounds are counted.
No run of Sennit failed. Six of the baselines' did not end in 20 s, all at 3 x 8 on `wire` or `lossy`, and the cause was not traced.

## Against 06e6643e and the first version

The night on `clean` has gained, as have the stencil and large transfers with spare cores. **Four cases are slower than on 06e6643e beyond the ranges:** the skewed all-to-all with spare cores by a tenth,
the night on `lossy` at 3 x 8 by 4%, that on `shallow` at 4 x 2 and the solver by 2%. Sends and writes of 1 MiB on one core, and the night on `wire` at 4 x 2, have worse medians within wide ranges. "Tight" means without spare cores, and a bulk case is named for its MiB.

|  | 0.5 | 06e6643e | speed against it | dc94c9b | speed against it |
|---|---|---|---|---|---|
| night 4x2 clean, s | 0.663 (0.638-0.682) | 0.725 (0.674-0.741) | 1.09 | 1.42 (1.39-1.50) | 2.14 |
| night 4x2 clean tight, s | 0.623 (0.618-0.672) | 0.729 (0.693-0.771) | 1.17 | 1.29 (1.28-1.29) | 2.07 |
| night 4x2 wire, s | 0.655 (0.520-0.683) | 0.540 (0.536-0.661) | 0.82 | 0.904 (0.896-0.974) | 1.38 |
| night 4x2 lossy, s | 0.381 (0.342-0.406) | 0.376 (0.372-0.427) | 0.99 | 0.768 (0.753-0.785) | 2.02 |
| night 4x2 shallow, s | 0.863 (0.861-0.869) | 0.843 (0.839-0.861) | 0.98 | 0.931 (0.903-0.932) | 1.08 |
| night 3x8 clean, s | 1.11 (1.10-1.11) | 1.26 (1.14-1.26) | 1.13 | 2.29 (2.19-2.48) | 2.06 |
| night 3x8 wire, s | 0.745 (0.738-0.746) | 0.760 (0.750-0.767) | 1.02 | 0.948 (0.920-0.970) | 1.27 |
| night 3x8 lossy, s | 0.419 (0.411-0.423) | 0.404 (0.396-0.408) | 0.96 | 0.605 (0.605-0.660) | 1.44 |
| night 3x8 shallow, s | 1.06 (1.06-1.06) | 1.05 (1.03-1.06) | 0.99 | 1.10 (1.10-1.10) | 1.04 |
| night 2x14 clean, s | 1.11 (1.01-1.14) | 1.33 (1.32-1.36) | 1.19 | 1.92 (1.85-1.97) | 1.73 |
| sleepy 4x2 clean, s | 0.964 (0.937-0.976) | 1.03 (0.991-1.05) | 1.07 |  |  |
| phases 4x2 clean, s | 0.508 (0.493-0.516) | 0.522 (0.496-0.533) | 1.03 |  |  |
| phases 4x2 clean tight, s | 0.505 (0.500-0.509) | 0.554 (0.527-0.560) | 1.10 |  |  |
| all-to-all 4x2 clean, s | 0.542 (0.504-0.559) | 0.489 (0.457-0.491) | 0.90 |  |  |
| all-to-all 4x2 clean tight, s | 0.501 (0.495-0.548) | 0.520 (0.459-0.576) | 1.04 |  |  |
| solver 4x1 clean, us | 120 (119-131) | 117 (117-118) | 0.98 |  |  |
| stencil 4x1 clean, us | 1,023 (992-1,025) | 1,281 (1,207-1,383) | 1.25 |  |  |
| lammps 4x1 clean, s | 0.863 (0.822-0.906) | 0.872 (0.856-0.888) | 1.01 |  |  |
| gromacs 4x1 clean, s | 2.67 (2.56-2.73) | 2.85 (2.78-3.15) | 1.07 |  |  |
| bulk1 2x1 clean tight, send, ms a GB | 505 (316-684) | 345 (305-411) | 0.68 |  |  |
| bulk1 2x1 clean tight, read | 550 (405-594) | 724 (697-823) | 1.32 |  |  |
| bulk1 2x1 clean tight, write | 370 (347-448) | 324 (303-409) | 0.88 |  |  |
| bulk32 2x1 clean, send, ms a GB | 118 (117-134) | 431 (424-447) | 3.66 |  |  |
| bulk32 2x1 clean, read | 157 (133-216) | 837 (802-857) | 5.32 |  |  |
| bulk32 2x1 clean, write | 117 (112-146) | 486 (444-549) | 4.15 |  |  |
| pair 2x1 clean, one way, us | 7.67 (7.45-10.0) | 8.56 (8.29-9.83) | 1.12 |  |  |
| pair 2x1 clean, fetch-and-add, us | 14.9 (14.6-24.3) | 18.5 (16.4-27.6) | 1.24 |  |  |

## The last changes of congestion control

These came after the sets above. In three quiet rounds the night on `clean` had a median 13% worse with them, so it ran 19 more rounds on another machine, whose host was at times busy (the script is in db6d00e0).
There it was faster in 11, and the median of the rounds' ratios of times was 0.98. So no loss is shown.

| | with them, 66655a96 | without, c9c7e4ac |
|---|---|---|
| the night on `clean` at 4 x 2, s | 0.716, 0.673, 0.755 | 0.635, 0.702, 0.629 |
| on `lossy` | 0.342, 0.372, 0.381 | 0.326, 0.381, 0.387 |
| on `shallow` | 0.868, 0.868, 0.872 | 0.861, 0.876, 0.873 |
| the all-to-all | 0.553, 0.574, 0.528 | 0.528, 0.557, 0.545 |
| sends of 1 MiB on one core, ms a GB | 457, 336, 502 | 355, 348, 472 |
| reads | 467, 332, 468 | 381, 369, 458 |
| writes | 464, 328, 467 | 302, 555, 495 |
| the 19 further nights, s | 0.8048, 0.854, 0.822, 0.6157, 0.5568, 0.652, 0.6218, 0.6923, 0.7039, 0.7612, 0.793, 0.707, 0.5941, 0.8039, 0.8414, 0.8697, 0.8569, 0.8113, 0.8281 | 0.7854, 0.8268, 0.7643, 0.6318, 0.5655, 0.6769, 0.7407, 0.6964, 0.6553, 0.681, 0.8171, 0.7526, 0.6833, 0.7499, 1.019, 0.9442, 0.841, 0.8461, 0.7837 |

## Eight bytes on one host

These are the three sweeps, in microseconds. A speed is the median of each turn's ratio, and so differs from the ratio of the medians. The median cache line took 66, 70 and 218 ns.
A stream is slower than on 06e6643e in all three, and both are behind the figures of 0.3 below, most of all through MPI. Version 0.3 did not run on this machine, so that may be the machine.

| | Sennit | 06e6643e | through MPI | Open MPI's own | UCX | speed | 06e6643e's | through MPI |
|---|---|---|---|---|---|---|---|---|
| ping-pong | 0.647, 0.596, 0.558 | 0.650, 0.568, 0.538 | 1.18, 1.04, 0.986 | 0.527, 0.514, 0.494 | 0.664, 0.645, 0.660 | 0.60, 0.71, 0.78 | 0.53, 0.65, 0.75 | 0.33, 0.38, 0.45 |
| stream | 0.240, 0.231, 0.252 | 0.225, 0.218, 0.206 | 0.401, 0.395, 0.382 | 0.158, 0.156, 0.138 | 0.116, 0.120, 0.111 | 0.50, 0.51, 0.51 | 0.51, 0.56, 0.56 | 0.30, 0.30, 0.30 |

The barrier among 24 processes is the first thing that its program times. Under every MPI its runs differed so much, from 6 to 3,900 µs, that they give no speed.

## Figures of version 0.3

These stood in the manual until now. The object store, whose program is not in this tree, broken paths, silent machines, partitions and the MPI programs under loss were not measured again in these sets.

### One host

These figures are of version 0.3. For 8 bytes, a ping-pong is about as fast as on the better of Open MPI's own shared memory and UCX, and **a stream is slower**. Every send is
confirmed by a delivery ACK, which the baselines do not send. Two pinned processes take 21 turns, here with 221 ns for a cache line between them.

    bench/run one-host-sweep -r 21 -p pingpong stream -s 8
    bench/run instructions

| | Sennit | Open MPI over Sennit | Open MPI's own | Open MPI over UCX |
|---|---|---|---|---|
| half a round trip, µs | 0.417 | 0.567 | 0.437 | 0.573 |
| a message in a stream, µs | 0.182 | 0.217 | 0.142 | 0.201 |
| instructions for a send and its receive | 2,378 | 3,765 | 1,463 | |

[Other runs](third-version-speed.md#one-host) put the native ping-pong between 0.78 and 1.38 of the better baseline's speed.
The next table gives that ratio for larger messages (`bench/run one-host-sweep -r 9`). A cell can change by a factor of three between runs, in which the host
moves the two cores nearer or further apart.
*Fresh* buffers are rewritten before each send and read after each receive, as in a program. *Unchanged* buffers are sent again and
again, as in most benchmarks.

| | 1K | 4K | 8K | 16K | 32K | 64K | 256K | 1M |
|---|---|---|---|---|---|---|---|---|
| ping-pong, fresh | 0.93 | 1.02 | 0.75 | 0.95 | 0.99 | 1.11 | 1.76 | 1.53 |
| exchange, fresh | 0.78 | 0.86 | 0.88 | 1.51 | 1.36 | 1.19 | 1.08 | 0.68 |
| stream, fresh | 1.09 | 1.04 | 0.98 | 1.44 | 1.18 | 0.96 | 0.86 | 0.75 |
| streams both ways, fresh | 1.08 | 1.09 | 0.87 | 1.46 | 1.03 | 0.88 | 0.77 | 0.78 |
| ping-pong, unchanged | 0.97 | 1.15 | 0.98 | 1.07 | 0.83 | 0.87 | 0.90 | 0.85 |
| exchange, unchanged | 0.76 | 0.81 | 0.78 | 0.88 | 1.44 | 1.13 | 0.91 | 0.85 |
| stream, unchanged | 1.03 | 1.22 | 1.01 | 2.76 | 2.21 | 1.39 | 1.09 | 0.84 |
| streams both ways, unchanged | 1.13 | 1.17 | 0.87 | 0.68 | 0.83 | 0.83 | 0.91 | 0.79 |

Among four processes of one machine, MPI's collectives under `sennit mpirun --buffered-sends` have 0.50 to 0.75 of Open MPI's own speed at 8 bytes,
0.80 to 1.35 at 1 KB, and 0.58 to 2.2 from 16 KB up (`sudo bench/run mpi collectives -s 1x4`).

### Collectives

This table compares [Sennit's collectives](../docs/collectives.md) in version 0.3 with Open MPI's own over tuned TCP. Each cell gives Sennit's
microseconds for a call, and its speed against Open MPI in brackets. They are medians of 5 runs on `clean` and 3 on `lossy`, and
runs vary by about 20% on `clean`. On `lossy` Open MPI's vary several times over.

**The column for 3 x 8 is of 9693d72, shortly before.** Both attempts on 0.3 itself met a busy host, on which either library's runs differed a hundredfold or more,
and the speeds lay between 0.06 and 9.6.

    sudo bench/run collectives --seconds 0.08

| | `clean`, 4 x 2 | `clean`, 3 x 8 | `lossy`, 4 x 2 |
|---|---|---|---|
| barrier | 47 (1.21) | 40 (2.32) | 67 (2.06) |
| all-reduce, 8 B | 49 (1.18) | 38 (1.59) | 68 (1.86) |
| all-reduce, 64 KB | 233 (1.16) | 243 (1.81) | 577 (3.33) |
| all-reduce, 16 MB | 26,804 (1.11) | 53,380 (1.39) | 62,954 (1.93) |
| broadcast, 8 B | 48 (0.92) | 37 (1.50) | 67 (24) |
| broadcast, 64 KB | 167 (1.00) | 165 (1.12) | 390 (5.59) |
| broadcast, 16 MB | 13,037 (1.45) | 21,508 (1.69) | 34,061 (5.98) |
| all-to-all, 8 B | 49 (2.40) | 56 (1.99) | 69 (2.36) |
| all-to-all, 64 KB for each pair | 635 (0.75) | 3,653 (0.89) | 1,975 (8.28) |
| all-to-all, 16 MB for each process | 15,357 (0.75) | 29,050 (1.22) | 52,109 (3.57) |

On `clean`, Sennit loses most of the large all-to-alls, and the smallest broadcast at 4 x 2. A broadcast checks that all ranks agree
on the call, so it synchronises them, where Open MPI lets one broadcast overlap the next. In version 0.5, among 24 processes of one machine,
a barrier takes 2.4 µs and an all-reduce of 8 bytes 3.4, against 4.4 for each in Open MPI's best run ([the runs](shared-slots.md#figures)).

### Recovering from a failure

On version 0.3, a job that [survives failures](../docs/recovery.md) ran the night on 8 hosts of 3 processes at 1% loss, through 68 recoveries and with no wrong
byte. The times include starting the replacements, and for pauses and partitions they count from the end of the fault. Another run, on a heavily
overloaded machine, is in [the journal](recovery.md#real-processes).

    sudo bench/run survive --faults 70 --gap 0.25 --step-bytes 100KB

| fault | median time to recover | worst |
|---|---|---|
| a process is killed | 0.08 s | 0.33 s |
| a second is killed during the recovery | 0.12 s | 0.18 s |
| all of a machine's processes are killed | 0.51 s | 8.88 s |
| a machine falls silent, and is replaced | 8.81 s | 8.86 s |
| the same, and a process is killed meanwhile | 8.78 s | 8.80 s |
| a pause of 10 to 12 s | 0.25 s | 0.29 s |
| a partition of 10 to 12 s | 0.60 s | 2.89 s |

The worst of six killed machines took as long as a silent one, and we do not know why. In another set the worst of thirteen took 0.39 s.

A silent machine now takes 9 to 9.6 s. A pause of under 5 s needs no recovery. These times hold for a small job, and [real-machines.md](../docs/real-machines.md#surviving-failures) has those of 16,000 processes.

### Broken paths

These figures are of version 0.3. When [paths break](../docs/paths.md) during the night on 8 hosts of 2 processes, no operation fails. The table gives the speed afterwards,
against the healthy night, as the range of 3 runs.

    sudo bench/run broken-paths -n clean --steps 700
    sudo bench/run broken-paths -n wire --steps 400

| what breaks | `clean` | `wire` | slowest step |
|---|---|---|---|
| 10% of flows | 107-109% | 91-93% | 45 ms |
| 30% of flows | 99-109% | 93-99% | 65 ms |
| one pair of hosts | 82-105% | 76-89% | 65 ms |
| one pair, one way | 73-104% | 74-92% | 70 ms |
| a quarter of all pairs | 63-74% | 35-51% | 193 ms |

On `shallow`, [a second adapter](adapters.md#results) makes the night at 4 x 2 1.7 times as fast.

### Other workloads

Through libfabric at 4 x 2, version 0.3 ran [an object store](third-version-speed.md#a-workload-that-nobody-tuned-on) that it was not tuned on at a speed of 2.4 on `clean`, 1.7 on `lossy` and 1.2 on `shallow`. That program is not in this tree.

On `lossy`, version 0.3's solver had a speed of 1.1 at 4 x 1 and 4.7 at 4 x 2. Its hpcc had 0.55 on `clean` from launch to exit, and 1.3 s of those 3.2 were not communication:
Debian's libfabric takes 0.3 s to load, and Open MPI's component for one-sided calls over libfabric sleeps for a second when it closes.
