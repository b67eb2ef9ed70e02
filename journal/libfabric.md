# The libfabric plug-in

The aim was an adapter so thin that it cannot break a promise: no protocol, no thread, and no record of its own for an
operation. All figures are from a 32-core virtual machine that other builds and tests kept at a load of 35 or more.

## Where an operation's state lives

libfabric wants flags in each completion (`FI_TAGGED | FI_RECV`), and lets a provider demand scratch space in the
client's context for such things. Demanding it shuts out clients that do not offer `FI_CONTEXT`; a pool of wrappers
costs a lock for each operation. All the flags known at the post lie in libfabric's low 12 bits, so they ride in
`SendOptions::label`, with the endpoint's serial number above them. That number lets `fi_close` drop its own canceled
receives from a queue that other endpoints share. A claim waits in the `fi_context` that `FI_CLAIM` requires anyway.

## One queue, two ways of reading it

libfabric reads failures through a second call, and Sennit's `poll` cannot put an entry back. Successes are translated
straight from a batch on the stack, without a lock. A failure and what follows it go to a locked side queue.

The first version (c05e103) had two faults here. A timed `fi_cq_sread` returned early when it woke for an entry that is
not passed on; a test found that. And a thread asleep in the library never learnt of entries that another thread had
moved to the side queue; reading the code found that. Moving them now interrupts the sleeper, and the plug-in counts
`fi_cq_signal`s itself to tell the two kinds of interruption apart.

## Injects

`Endpoint::inject` looks like the twin of `fi_inject`, but it reports to no queue, and a client that only injects would
feed a dead peer for ever. So `fi_inject` is `send` with `copy` and `quiet`, whose failure gets an entry.

That entry has no context, as libfabric specifies, and Open MPI 4.1 dereferences it. We cut a host off under a running
job: the first failure came 9 s later, and the user saw only a segmentation fault in `ompi_mtl_ofi_progress`. Hiding the
entry would break P4 for every other client, so it stays, and the first one's description also goes to standard error.
Later, Open MPI alone was given the code as the result of `fi_cq_readerr`, on which it says so and exits with status 1:
8,000 core dumps help nobody. It is recognised by its loaded component, since `srun` sets none of `mpirun`'s variables.
Two causes are not passed on at all, a receive that was too small and a receiver that closed first: both are legal or
harmless on every other provider, and would crash a sender whose program is right.

## Keys: there and back

We meant to use Sennit's unguessable keys whenever a client's hints allow `FI_MR_PROV_KEY`. fabtests' `fi_multi_mr`
allows it, and then uses its own keys and offsets regardless. Fearing that real clients do too, we at first required no
mode bit. The price was that every client, Open MPI included, ran on keys that can be guessed and that outlive a restart.

The fear was misplaced. fabtests' own lists exclude that test for verbs, efa, rxm, rxd, tcp and shm, and a client that
breaks the rule fails at its first access, with `FI_EKEYREJECTED`. So the bit is now required of those who allow it, and
`FI_SENNIT_CLIENT_KEYS=1` is the way back. It costs that one test by default: 44 pass, where 45 did.

## Exit without close

Over TCP the kernel delivers what a process sent just before `exit`. Here an injected message, or the last
acknowledgement, would die with the process, and the peer would fail 8.5 s later. So endpoints left open are closed at
exit, for at most 2 s. The first version used `atexit`, which runs before the handlers that a client registered earlier,
and those may still call `MPI_Finalize`. libfabric's `cleanup` call comes after them all. The closing runs on a thread
of its own, because `exit` may be called by a signal handler while the domain's lock is held.

## What it costs

`build/bin/plugin-latency` alternates native and plug-in ping-pongs in the same two processes, 101 rounds each, with
fresh endpoints every round, and takes the median of the differences. Nanoseconds added, one way, in every run made:

| | send | inject |
|---|---|---|
| the first run, on an earlier library and beside two runs of fabtests | 88 | 72 |
| later runs | 10, 9, -39, -50, -22, 23, 14, -12 | 6, 8, 19, 19, 5, 6, 6, 9 |
| with every call flattened into one function | 7, 16 | 9, 2 |

The first run never came back, and we do not know its cause. It made us suspect a copy of `Gather` that stalls on
store forwarding, but `[[gnu::flatten]]` changed nothing, and added 37 KB of code, so it was never committed. A negative
figure is no miracle: the plug-in's copy of the library lies elsewhere in memory, and that is worth as much.

The night, 4 hosts x 2 ranks, `bench/run compare -c sennit sennit-plugin`. The ratio is the median over rounds of plug-in
time to native time, with its quartiles.

| network | rounds x steps | native | plug-in | ratio |
|---|---|---|---|---|
| clean | 21 x 100 | 0.117 s | 0.111 s | 0.96 (0.84-1.01) |
| wire | 21 x 100 | 0.280 s | 0.272 s | 0.92 (0.63-1.06) |
| lossy | 21 x 100 | 0.303 s | 0.325 s | 1.05 (0.93-1.27) |
| lossy | 31 x 200 | 0.508 s | 0.531 s | 0.99 (0.93-1.14) |
| shallow | 21 x 100 | 1.731 s | 1.728 s | 1.00 (0.99-1.01) |
| clean, lossy | 9 x 200 | 0.228, 0.656 s | 0.219, 0.714 s | |
| clean, lossy, at a load of 100 to 240 | 5 x 200 | 1.01, 2.64 s | 0.585, 0.946 s | |

This compares two clients as well as two paths: the libfabric night polls without sleeping and injects up to 16 KiB,
while the native one sleeps in `wait` and never injects. That is probably why the plug-in won on an overloaded machine.
The noise is larger than the 5% that we wanted to rule out.

Five rounds on a quiet machine then had the plug-in 10% slower on `lossy`, and 20% with 6 MB steps, though its best runs
equalled the native ones. Before hunting for a cause we repeated that with 25 rounds and a control, the native night
entered twice, at a load of 45 to 60: `bench/run compare -c sennit sennit:SENNIT_PORT=0 sennit-plugin -n lossy -r 25`.

| | native | native again | plug-in | control's ratio | plug-in's ratio |
|---|---|---|---|---|---|
| 500 steps of 1 MB | 1.15 s | 1.14 s | 1.15 s | 1.00 (0.92-1.04) | 1.01 (0.95-1.09) |
| 100 steps of 6 MB | 1.42 s | 1.42 s | 1.36 s | 1.02 (0.98-1.06) | 0.97 (0.92-1.01) |

Seven rounds of each at a load of 25 gave 0.98 and 1.01. There was no gap to close, so nothing was changed. Whether an
idle machine shows one is still open: medians of five rounds moved the control by up to 7%, which is less than 10 or 20.

## Applications

`bench/plugin/applications`, 4 hosts with a rank each, turn and turn about. TCP is tuned and uses this kernel's default,
BBR. LAMMPS printed the same 15 digits in all 20 runs.

| | Sennit | TCP |
|---|---|---|
| LAMMPS, lossy, s | 1.13, 1.01, 1.11, 0.97, 0.88 | 2.29, 2.98, 3.26, 3.34, 3.19 |
| the same, at a load of 100 to 240 | 1.28, 1.63, 1.57 | 2.73, 2.87, 3.36 |
| LAMMPS, clean, s | 1.03, 1.38 | 1.28, 0.92 |
| hpcc, lossy, s | 3.1, 3.1, 3.8, 5.2, 8.0 | 9.3, 10.0, 11.3, 19.6, 11.6 |
| the same, at a load of 100 to 240 | 6.3, 4.1, 6.1 | 10.6, 9.8, 11.6 |
| hpcc, clean, s | 3.2, 3.3 | 3.4, 3.4 |
| hpcc's random ring latency, lossy, µs | 15.5, 15.1, 15.2, 20.0, 20.2 | 6.3, 11.2, 9.4, 10.2, 6.2 |
| the same, clean | 12.8, 13.2 | 9.2, 10.0 |

That rival was short of the tuning that it has for the night: CUBIC where there is no loss, and a 1 MiB eager limit. With
both, at `e1a4cc1` and a load of 45, the margin under loss stands, but the tie without loss does not:

| | Sennit | TCP |
|---|---|---|
| LAMMPS, lossy, s | 0.79, 0.88, 0.83, 0.84, 0.90 | 2.78, 5.97, 3.48, 2.46, 3.26 |
| LAMMPS, clean, s | 0.84, 0.65, 0.73, 0.97, 0.75 | 0.73, 0.94, 0.61, 0.77, 0.79 |
| hpcc, lossy, s | 4.1, 4.4, 5.3, 4.0, 3.6 | 9.0, 10.2, 11.3, 10.4, 11.4 |
| hpcc, clean, s | 2.3, 2.4, 2.6, 2.4, 3.3 | 1.9, 2.2, 1.7, 2.2, 1.9 |

We lose the ring's latency. The likely cause is P1: each hop's send waits for word of its match, where TCP's ends in the
socket buffer. We have not proved that.

hpcc and the two mpi4py programs of `tests/bindings/libfabric/programs` also passed on 6 ranks at 10% loss: over `direct`, with
`SENNIT_EARLY_BYTES=64K`, and with `SENNIT_EARLY_MESSAGES=16`. A job of collectives came through a cut of 4 s.

## Faults that were not ours

- A one-sided test read wrong data. The test had let Python free the buffer of a `Put` before the fence.
- `MPI_Compare_and_swap` on a rank's own window crashes in `osc/rdma` when the job is on one machine. It does the same
  over libfabric's `sockets` provider and over Open MPI's own shared memory.
- The NetPIPE test once failed on two cores, because it forbade the word "failed" and `mpirun` had warned that `setpgid`
  did. It now forbids NetPIPE's own "check failed", and demands all 36 "check passed".
- ThreadSanitizer reports a race when two endpoints of one process are ordered only through shared memory, which each
  maps at an address of its own. The tests take the target's lock before they look.

## Figures of the first version

From one 32-core virtual machine that other work kept at a load of 35 to 60, so read the ratios and not the times.
Medians, with the range. The sections above have every run.

**Applications**: 4 hosts with a rank each, on `lossy` (1% loss), against Open MPI's own transport over tuned TCP.
`bench/run mpi lammps hpcc -n lossy -s 4x1`

| | Sennit | tuned TCP |
|---|---|---|
| LAMMPS, 4,000 atoms, 1,000 steps; results identical to 15 digits | 1.01 s (0.88-1.13) | 3.19 s (2.29-3.34) |
| hpcc, the whole run | 3.8 s (3.1-8.0) | 11.3 s (9.3-19.6) |
| hpcc's random ring: bandwidth | 0.71 GB/s (0.58-0.73) | 0.32 GB/s (0.28-0.34) |
| hpcc's random ring: latency, where Sennit loses | 15.5 µs (15.1-20.2) | 9.4 µs (6.2-11.2) |

Without loss LAMMPS is level, 0.75 s (0.65-0.97) against 0.77 (0.61-0.94), and **TCP wins hpcc**, 2.4 s (2.3-3.3) against
1.9 (1.7-2.2): `bench/run mpi lammps hpcc -n clean -s 4x1`. That is against a TCP tuned better than for the table, whose ratios it
left much as they were.

At `88afee6`, on a nearly idle AMD machine, **TCP wins both without loss**. These are 3 runs each, in seconds; time ran out
in TCP's last run of hpcc on `lossy`.

| | `clean`: Sennit | tuned TCP | `lossy`: Sennit | tuned TCP |
|---|---|---|---|---|
| LAMMPS | 0.97, 0.92, 1.00 | 0.82, 0.85, 0.80 | 1.31, 1.32, 1.29 | 2.82, 5.18, 3.26 |
| hpcc | 3.7, 3.6, 3.8 | 2.3, 2.3, 2.5 | 6.5, 5.4, 5.5 | 10.9, 11.1 |

**What the plug-in costs.** It adds about 10 ns to an 8-byte message over shared memory
(`FI_PROVIDER_PATH=build/lib build/bin/plugin-latency`). The night through it takes 0.96, 0.92, 1.01 and 1.00
times the native night's time on `clean`, `wire`, `lossy` and `shallow`, and 0.97 on `lossy` with 6 MB steps: no
difference that this machine's noise lets through (`bench/run compare -c sennit sennit-plugin -r 25`). Five runs on an idle
machine once gave 1.10 and 1.20 on `lossy`, with ranges that overlap; that has not been repeated on an idle one.

## The whole address space

MPICH's dynamic windows and OpenSHMEM register `(NULL, SIZE_MAX)` and then name memory by its address. A bad address must fail
at the initiator, and the library installs no signal handlers. The options:

- **`process_vm_readv` on ourselves.** It reports faults, but container profiles often forbid it, and it cannot do atomics.
- **`mincore` or `msync`.** They see holes but not protection, so a write to read-only memory would still crash.
- **Ask first, then touch.** `MADV_POPULATE_READ` and `_WRITE` check a whole range in one call, on Linux 5.14 and later. Two futex
  operations check one page on any kernel, and change no byte. We chose this.

Asking first is not enough for reads. An ordinary region is told when it closes, and calls its lent bytes back. This one never
closes, yet the application may free a window as soon as the initiator has its data, while a lost ACK can still cause a
retransmission. So a read from such a region sends a copy of each chunk. What remains is an application that unmaps memory
while an access to it is pending at the initiator, which is an error in MPI too.
