# A waiter should pass its core round, not sleep

**The problem.** The first policy slept as soon as anybody else took an offered core. On a machine with other work, the
night was then 3 times slower than rivals that only spin, and 32 ranks on 2 cores cost 4.7 times the CPU per GB of 2 ranks.

**What was tried.** `bench/run compare -n clean -s 4x2 -r 7 --steps 300` at ordinary priority, load average 50; seconds.

| when a pass finds nothing | wall | median step, ms |
|---|---|---|
| sleep once an offered core stays away for 1 ms, or is taken 8 times | 1.14 (0.38-1.64) | 2.99 |
| keep offering; sleep after 4 ms | 0.62 (0.43-1.32) | 1.62 |
| keep offering; sleep after 20 ms | 0.47 (0.39-0.60) | 0.92 |
| never offer; sleep after 20 ms | 0.44 (0.31-0.71) | 0.91 |
| `tcp;ofi_rxm`, which only spins | 0.37 (0.34-0.48) | 1.13 |

Never offering and sleeping after 4 ms gave steps of 20 ms in another run. Our reading is that a woken rank is put on its
waker's core, and that two ranks which take turns sleeping are never both runnable, so the kernel never parts them.

We keep offering, since 32 ranks on 2 cores need it: 1.0 CPU s/GB, against 1.57 when a long absence led to sleep. A waiter
still sleeps after 16 offers in a row that were taken and brought no traffic, so that on a one-core machine the waiting
ranks leave the core to those with work. On a loaded machine our slowest steps are still about 3 times a spinning rival's.

**Resting between polls.** After 30 µs of quiet a waiter executes 32 `pause` instructions between polls, in case a rank that
is still working shares its physical core. At 8 hosts x 3 on `clean`, 5 runs: 0.298 s (0.294-0.330) with, 0.335
(0.311-0.357) without, and 0.321 (0.292-0.335) with 128. The ranges overlap, and it costs at most a microsecond.

A caller that spins in a loop of its own, as MPI does through the plug-in, now rests in the same way. On a quiet machine, 3 runs
on `lossy`: 0.751 s against 0.793 at 8 x 3, and 0.728 against 0.804 at 4 x 2. On `clean` and `wire` it made no difference.
It offers its core as a waiter does, too. Without that, 8 ranks on 2 cores did not finish 100 steps through the plug-in in 10 s;
with it they take 0.61 s, against 0.46 natively.

## Sleeping sooner, measured again

On real machines of one core the tunnel and the virtual machine's own device work take their time from the ranks' core, so I expected
spinning to cost more there. It does, a little. But sleeping sooner costs more where ranks share several cores, so the policy stayed.
These are the night's wall times in seconds, on Linux 7.3, as the range of two or three runs each.

| taken offers before a waiter sleeps | 16 (kept) | 1 | none: it never spins |
|---|---|---|---|
| 8 real machines of one core, 8 ranks each | 3.78-3.79 | 3.42-3.61 | 3.53 |
| the same, 32 ranks each | 5.6-8.4 | 6.0-7.2 | 6.6-9.7 |
| 32 ranks on 2 cores, shared memory | 0.66-0.88 | 0.74-0.80 | 0.86-0.96 |
| 32 ranks on 2 cores, UDP | 0.82-0.94 | 1.07-1.10 | 1.13-1.28 |
| 6 ranks on 4 cores, shared memory | 0.40-0.43 | 0.40-0.52 | 0.53-0.58 |
| 4 ranks and 2 busy loops on 4 cores, UDP | 0.31-0.85 | 0.39-0.40 | 0.41-0.44 |
