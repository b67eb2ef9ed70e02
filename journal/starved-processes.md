# Processes that wait for a core

## The problem

With 64 ranks on one slow core, [live ranks were given up](crowded-cores.md#what-is-left), nearly always in the first step of an epoch. Eight lab hosts of 64 ranks, all on one core and each in a scheduling group of its own, show the same
with `sennit night --steps 2`, with and without `--survive`. We sampled every thread's state, processor time and wait channel, and logged each give-up, question and refutation. All figures are from a busy machine.

**We guessed that timers overloaded the core. They were not the cause.** In the lab 64 waiting ranks take 10 to 14% of a core, and not the 32 to 48% that had been seen before. There were four causes, and each showed only when those before it were gone.

## A runnable process can be silent for 15 s

Rank 0's main thread was filling its buffers with one `mmap`, which takes 20 ms and holds the kernel's lock of the address space. It got 1.5 ms of the core a second. The progress thread waited for that lock in order to map a session,
and held the domain's lock meanwhile. To its peers the process was paused.

| option | |
|---|---|
| Fill the night's buffers in pieces. | That mends one program. Any lock will do the same, such as the allocator's. |
| A thread that only makes marks. | It adds wake-ups, can be starved itself, and does nothing for shared memory. It was not built. |
| A longer timeout. | It breaks P4. |
| A neighbour asks the kernel. | It costs nothing while all answer. This was chosen. |

Being runnable is not enough, since a process whose port is blocked may be polling. So one thread must have had no voluntary context switch between two looks, and the process under a sixteenth of a core. That share was chosen and not tuned:
jobs with 32 ranks on a core had worked without any excuse. A thread in uninterruptible sleep does not count, because a frozen process looks the same.

A small job does not use the machine link. Using it for every silent peer would have let late heartbeats put errors off there too. So such a job sends inquiries, which change nothing unless a process is starved.

At first an endpoint whose port seemed blocked got no excuse. But on a crowded core ports often seem so for seconds, and rank 0 was given up just then in one run of two. It is now excused once it has not run for a quarter of the timeout.

## All monitors queued for one folder

On becoming a member, each monitor listed the folder of last words and tried to remove it, which cannot succeed while its own record is there. The folder's lock passes from one sleeper to the next, and each must first get the core.
Monitors stood in that queue for up to 30 s, and refuted nothing. The lab's hosts share the folder, so that is eight times the queue of a real machine. A monitor now looks for a predecessor's record before it joins, and does no more if there is none.

## A monitor that cannot refute

The watch of a starved rank now held, but a question about it still stood for the whole timeout. So a neighbour refutes for it. The first version did that only for a starved process, and missed the monitor that waits for the disk
while its progress thread answers. Any proof in shared memory that is newer than the question now serves.

## A refutation that comes late

Rank 403 refuted after 2.5 s, and another machine had not heard of it 8 s later. Any member at which a question had stood for the timeout ended the epoch, although it had never tried to reach the suspect.
The first accusation is now left to a member that misses the suspect itself. After three timeouts anybody may make it, so that no vote waits for ever. Votes on a write-off are as they were.

## Results

With eight hosts on a core, the surviving night had a needless recovery in both of the runs before these changes that got far enough, and the plain night failed in one of two.
Afterwards six surviving runs of nine had none. The other three shared the machine with the test suite, and were not traced.
With four busy loops on that core too, rank 0 was silent for over 25 s, and was given up in two runs of two. That is the limit of the excuse.

These are the times a second that each thread of a rank ran, among six hosts of 64 that wait for one sleeping rank under `survive`.

| thread | before | after | the change |
|---|---|---|---|
| the monitor | 4.0, 3.9 | 2.5, 2.4 | All probes in shared memory leave at the same ticks of the clock, so all proofs are of one age. |
| its progress thread | 26, 24 | 16, 16 | The same, and a monitor that wakes for a timer no longer takes the endpoint from it. |
| the application's two | 19, 16 | 16, 17 | None. |

The builds took turns. 64 ranks took 13.6 and 11.7% of a core before, and 10.3 and 10.6% after. Their changes were not measured apart. Sessions over datagrams still have a timer each, since batching those would change who gets a rationed keepalive.

## What a fault costs

These are of `6aee6c81`, on four lab hosts with two ranks each and the surviving night's traffic, or four for the pauses. The times count from the fault. Each fault cost only its own ranks their place.

| fault | runs | rank 0 learns of it, s | the job goes on, s |
|---|---|---|---|
| A rank is killed. | 7 | 0.01 to 0.02 | 0.03 to 0.13 |
| A rank is paused. | 7 | 7.9 to 8.0 | It is written off after 9.0 to 9.1. |
| A machine is cut off. | 2 | 8.1, 8.2 | 9.3, where the aim is 9 |
| The same after another rank's pause of 2.5 s | 1 | 8.0 | 10.2 |
| A machine is cut off, with a timeout of 1 s. | 3 | 0.9 | 1.1 to 1.2 |

With that timeout, ten minutes of the night had no false alarm. The second that a false alarm adds stays. Taking it off the write-off would weaken a promise, and asking sooner would bring back [the floods of questions](tables.md#the-time-until-a-write-off).

## On real machines

**The question, written before any machine was borrowed.** The lab's job has 512 ranks, so its keepalives are not rationed, its news crosses few machines, and it has no tunnel.
Do the nights of 16,000 ranks now finish on machines of one core, with nobody given up? They failed only on 250 of those, so that is the smallest cluster for it.

**The surviving night does not.** The builds are `6aee6c81` and about `3a21cc2f`, with extra logging. The second has an emulated adapter that sleeps where it used to yield, since five of the first seven ranks that we traced used `direct`. That showed no gain.

| run | outcome |
|---|---|
| surviving, once with each build | Each had four needless recoveries, and was still in step 0 after 130 s. None came of a standing question. |
| surviving, without `direct` | The ranks of one machine heard nothing from several others for 10 s, and were written off. That machine lost a sixth of its core to other guests. |
| plain, two steps, in turn with `7a1e1d60` | All four finished. They took 18.6 and 19.3 s, **against 16.2 and 14.1 s before.** |

The slowdown was not traced, and liveness and pacing had changed too. Six lab hosts on three cores took 3.1, 3.3 and 3.2 s for four steps, against 3.1, 2.6 and 3.1. On one core, two steps took 6.6 and 5.6 s against 4.8 and 6.0.

A quiet machine then ran f5ab4a99 and 7a1e1d60 in turn, in three series. These are each series' medians of the night, in seconds.

| | runs in a series | f5ab4a99 | 7a1e1d60 |
|---|---|---|---|
| `clean`, 4 x 2 | 5 | 0.709, 0.703, 0.730 | 0.695, 0.684, 0.698 |
| `lossy`, 4 x 2 | 5 | 1.84, 1.73, 1.95 | 1.93, 1.85, 2.00 |
| `clean`, 6 x 64 on three cores, four steps | 2 | 2.66, 3.43, 2.87 | 2.50, 2.57, 3.11 |

So the clean night is 2 to 5% slower and the lossy one 3 to 7% faster, although the ranges overlap in every series. The crowded runs are too noisy to settle the question.

Against 06e6643e, in three series of three runs in turn, the night of dbdc0d29 at 4 x 2 had 1.28, 1.04 and 1.04 times the speed on `clean`. It had 0.98 to 1.03 on `wire`, 0.99 to 1.14 on `lossy`, and 1.00 to 1.01 on `shallow`.

About 25 sessions failed in each of the first two runs, and one is enough to end an epoch. Those that we looked at were of three kinds.

- **A process runs, but finds its own port blocked for 7 s or more.** Its mark then stands still. Why it gets no answers is not known. Its adapter's thread may be starved alone, and a partner that is behind drops old pings.
- **A process is silent for 17 s while its main thread keeps sleeping briefly.** That may be a virtual machine's page faults. No thread is seen to stay runnable, so it is not excused.
- **All of a machine's heartbeats are 9 s old.** Presumably its tunnel, which shares the core, is starved.
