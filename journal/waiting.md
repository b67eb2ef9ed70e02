# A waiter should pass its core round, not sleep

**The problem.** The first policy slept as soon as anybody else took an offered core. On a machine with other work, the
night was then 3 times slower than rivals that only spin, and 32 ranks on 2 cores cost 4.7 times the CPU per GB of 2 ranks.

**What was tried.** `bench/compare -n clean -s 4x2 -r 7 --steps 300` at ordinary priority, load average 50; seconds.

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
