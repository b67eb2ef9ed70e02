# Time limits that guard against stalls

## The problem

An independent study of 9eaccee6, made by a model, counted about 450 fixed time limits in the scenarios' scripts. Three of five submissions had been refused, one of them because two tests ran out of their total time
while they were still advancing. With 4,900 tests, one failure in 7,000 refuses half of all runs. Nearly all of these limits only exist so that a hang ends.

## The options

| option | why not |
|---|---|
| Each program ends itself if a step stalls, as [three already do](replaced-tests.md#guards-against-hangs-that-measured-the-machine). | It is the most exact, but means hundreds of edits. |
| All limits are multiplied, by a constant or by the load average. | Every hang then lasts that much longer, and no factor is right for every machine. |
| New output restarts the limit. | Many programs are silent until they end. A job that restarts for ever, or only repeats a warning, would never be ended. |
| The clock stops while any guarded thread waits for a core. | 32 ranks that spin on four cores always wait for each other, so their hang would outlast its limit eightfold on an idle machine. |
| The pressure of a control group. | It has that same fault, and needs a writable hierarchy. |
| **Only waiting that others cause is excused.** | This was chosen. |

## The mechanism

Twice a second `guard-clock` sums the running and waiting times of a test's threads, from `/proc/PID/task/*/schedstat`. From `/proc/stat` it learns how much of the test's cores went to anybody else.
The smaller of that and the waiting was denied to the test. Threads that would have run side by side lose the same time only once. On an idle machine nothing is denied, whatever the test does to itself.

One clock covers the whole test, since a rank that sleeps may be waiting for a starved one under another `timeout`. The clock publishes the time that it has excused, so the limits fall back to the wall clock if it dies.

Scripts call `timeout` through `env`, `nsenter` and `sh -c`, where a shell function cannot follow. They also signal `$!` and look for its children. So a small program of that name comes first on the `PATH`, and becomes
GNU timeout. An orphaned companion sends it SIGALRM at the end, as its own timer would.

These were measured on a machine of 32 cores with a load average of about 100, each with a limit of 20:

| guarded | wall time | processor time | end |
|---|---|---|---|
| a sleeper | 20.3 s | 0 | 124 |
| one spinner | 69.6 s | 18.4 s | 124 |
| four spinners on one core | 50.5 s | 19.7 s | 124 |
| 6 s of work beside three spinners | 56.5 s | 6.0 s | it finished |

## Which limits changed

A limit below 20 s keeps the wall clock. That covers every verdict on a promise's 10 s, and every short `timeout` that is a fault, without relying on anybody to have found them all.
Most promises are timed by the programs themselves or by `holds`, and those are untouched.

Longer limits were sorted by searching the scripts. These kinds got a unit, and so keep the wall clock too:

| kind | examples |
|---|---|
| The limit ends a process that would go on. | the spinners of `dead_peers_starve_on_busy_core`, the jobs of `barrier_swallows_silence`, the views of `sennit top` |
| It is the time for which nothing may happen. | `nothing_fails_for`, `await 25s 1 'ending the'` |
| It tells a prompt end from one that waits out a timeout or a grace. | `ipv6_restart_fails_at_link_up`, `flush_asks_departed_lenders`, `refresh_takes_no_detour`, `all_finish` |

All others became guards: waits for the set-up, the total time of a job or program, and waits for an outcome whose absence is the bug.

## What is weaker

- On a crowded machine, a product that is merely slow gets longer than before, by the time that others took from any thread of the test. That includes threads which it was not waiting for, such as a spinning MPI rank.
  A bug that only delays an outcome past a guard can therefore pass there. It still fails on an idle machine.
- A hang that spins on a crowded machine is ended later, at most by the ten minutes of every scenario, which stay on the wall clock.
- Processes that begin and end between two samples, and the kernel's work on packets, count as somebody else's load. They excuse time only while the test's other threads wait for a core.

## What it does not mend

A slow processor, a slow disk and slow wake-ups are not excused, and neither is time that a hypervisor takes from a thread that is running. The three tests above would still need their own guards.
Nor are limits below 20 s excused, or those inside programs, or the waiting of processes that live for less than half a second.
