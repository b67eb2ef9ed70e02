# In an incast of 999 real senders, a root that is slow but running is given up

The protocol was mended first, which left the check at the new limit. The last cause, and the one that made the root slow at all, was [how the others polled](#why-the-root-was-slow).
A root that is starved for another reason [can still be given up](starved_root_is_given_up.md).

**How it showed.** 1,000 polling ranks share 8 cores, and 999 of them send to one, at 1% loss. After 8.5 s hundreds of sends failed with `peer_unreachable`. **Found by** a tester.

**Where the root's time went.** It runs for 8 to 11 ms in each second, in turns that are 0.2 to 0.5 s apart. Its threads share one lock, so it does not matter which of them makes the passes, and all three did.
The witness and repeated hellos took next to nothing, and all 999 sessions were open within 3 s. A packet costs it about 5 µs to read and 35 to send, so it can answer some 250 a second.
In two typical seconds it read 2,048 packets, of which 1,599 were retries and 414 path trials. It sent 422 answers to trials, and 14 proofs of life.

**Causes.**

1. Trials were answered as they were read, and left no room for anything else. Each answer set off a race of more trials, and often a false change of path.
2. The gap of 2.5 ms for each peer asks 400 answers a second of a root that can give 250, and nothing told the senders so.
3. At that gap a neighbour's proof counts for only 2.2 s. After it each process asked for itself, up to 15 times a second, and the root answered the latest first. This needs no backlog in the socket.
4. The root sent each answer to a retry in three copies.
5. With those cured nobody failed, but the gather would have taken 20 minutes. Every packet seemed to have met a queue of 50 µs, so each random loss cut the window, which stayed near 20 KB for a round trip of 0.3 s.
6. It still answered the latest retries first, which is to say at random. In one run of three, four machines had no answer at all in the first 8.5 s.

**Fix.** A process whose packets keep waiting in its socket for over 50 ms is *behind* (`ReadLag`). It widens its gap in proportion, sends no copies, and ignores the trials of peers to which it still owes a packet.
Every 2.8 s each machine that retries has one answer put ahead of all others, in turn. It says that it is behind in its ACK frames. One answer to a machine is enough for all of its processes to adopt that gap, to stop hurrying, and to guess no paths until half of the deadline has gone.
Queues that are short beside its lag no longer hold its window down, and a backlog of 0.5 s in its socket shrinks it. No deadline was changed.

**Tests.** The scenario `slow_root_is_given_up`. `Incast.ARootThatSendsFourHundredPacketsASecondIsNotGivenUp` is its simulated twin, and `rate_contract_test.cpp` has the rules.

**Cost.** A bit in the ACK frame. A process that is far behind can become a hub with as few as 21 peers, and its gap reaches 17 s, so [a fault of one port](hub_error_is_late_amid_trouble.md) can then go unreported for 30 s, or 2 minutes while its answers are late.
A broken path to such a hub is searched for only from 4.25 s on. Where a slow receiver sits behind a shallow queue, more is dropped:
`sennit sim incast --size 256K --per-host 8 --core-wait-ms 300 --gbit 1 --queue 64K --loss 1` takes 99 s and not 88, and drops 1.8% and not 0.6%.

**The limit has moved, and is not gone.** A root must still answer each machine once in 7 s. In simulation it now bears 4,000 µs for a send with 999 senders, where 1,000 µs could fail, and fails at 5,000.
These are the real runs, before the pollers offered their cores. Other work shared the cores in some of them.

| version | the root's ms a second | result |
|---|---|---|
| without the turns of machines | 9 to 11 | finished in 110 and 87 s; once 32 sends failed at 8.5 s |
| the same | 4 | 374 failed at 8.5 s |
| with them, on 6 cores | 6 to 7 | four runs of four got past the first 12 s |
| as it is | about 5 | 8 failed after 20 s, and 40 after 100 s; in a run whose share was not recorded, 648 failed at the start |
| as it is | 9 | nobody failed in 240 s, but only 6 sends had finished |
| as it is, with the root stopped after 21 s | 9 | all 988 that were waiting failed, 4.8 to 7.6 s later |
| with [its window mended](waits_for_core_empty_window.md) | about 9 | nobody failed in 200 s, and 176 sends had finished |

**The crawl** had two causes. [Single long waits for the core emptied the window](waits_for_core_empty_window.md), which is fixed, and the root now takes in 1.3 MB a second and not 0.4.
The other was the root's want of time. With 9 ms a second the root sends about 190 packets a second, and proofs of life to and from 125 machines need about as many. They go first, so only 5 to 15 grants leave in a second.
Few sends finish early in any case, since all senders are served in turn. With more time the root is much better off than before these fixes: on 8 cores 400 ranks take 2.0 s (2.6 before), 512 take 11 s (6 sends had finished after 30 s), and 704 take 57 s (211 failed).

**A root with 3% of a core** had also been given up, late in a gather and with its socket drained, by a program that was not kept. The same gather with such a root (`nice -7` on 6 cores) takes 31 s and fails neither before nor after the fix.
The simulator showed those signs at `--send-us 1000`, where 187 of 999 sends were lost in one seed of two, and it no longer does. The first and third causes need no backlog, but that they were that program's is not proved.

**Attempts that failed.** The figures are failures in `sennit sim incast --size 64K --per-host 8 --first-contact --loss 1 --socket 8M --queue 64M --send-us 2500`, where there were 3,000.

| | |
|---|---|
| Dropping trials that have waited for 50 ms | 3,000 |
| That, and the gap multiplied by the root's busy neighbours, as for an overloaded link | 3,000: a root may have none |
| That, and the gap widened by the lag, but trials answered whenever they are fresh | 2,100 |
| All of the fix's first steps, but the gap not passed on among a machine's processes | 2,600 |
| Putting first only one answer of each machine in every 1.4 s, and no other retry | more failures at 3,200 and 4,000 µs |
| A window that grows without regard to the socket | none, but 150 at 3,200 µs, and a real run failed after 92 s |
| Shrinking the window only after a wait of 1.4 s | none, but 42 to 87 at 3,200 µs |
| Grants and the program's records sent ahead, like the answers to retries | up to 21, and far fewer large messages delivered |
| Only the program's records sent ahead | none, but a real run was no faster |

## Why the root was slow

**Cause.** Each rank that waited woke every 2 ms, polled and slept again. That costs little, but 125 of them fill a core, and the scheduler then gave the root, which had all of the work, the same 125th as each of them.
The library offers its core so that this does not happen, but only did so in a long wait or a tight loop of `poll`. A wait of no length never did, even in a tight loop. Nor did a short wait, or a poll after a nap.

**Fix.** A wait of no length is a poll. A call that leaves with nothing also offers its core, if nothing has arrived for 20 ms and the thread has slept since it last looked. One that computes between its polls keeps its core.
The root now gets 100 to 250 ms in a second. The protocol is unchanged, and so is every simulated run.

| how the 1,000 ranks wait | cores | before | now |
|---|---|---|---|
| `next(0s)` and naps of up to 2 ms, as in the check | 8 | 914 sends failed | done in 3.1 s |
| the same | 4 | | 3.2 to 6.1 s in eight runs |
| the same | 3 | | 6.3 to 12.9 s in three |
| the same | 2 | | over 900 sends failed, twice |
| `next(0s)` in a tight loop | 8 | none had ended after 20 s | 2.2 s |
| `next(1ms)` in a loop | 8 | sends failed | 4.4 s |
| `next(0s)` and naps of 100 µs | 4 | | 6.7 s |
| `next(0s)` and `sched_yield` | 4 | | 8.8 s |

These are from Linux 7.3. Other schedulers may make less of an offer.

**Tests.** `Threads.AnIdleCallerThatNapsOffersItsCore`, `Threads.ACallerThatLoopsOverWaitsOfNoLengthOffersItsCore`, and `spin_policy_test.cpp` for the rule.

**Cost.** An idle caller makes up to two more system calls in a millisecond. Where others want its core, such a poll or a wait that times out returns a time slice later for each of them.
Beside a busy loop on one core, a thread that polls and naps for 100 µs makes 1,500 turns a second and not 5,400, and a poll takes up to 11 ms. With naps of 2 ms it makes 205 and not 470. On a core of its own nothing changes.
A thread that works between its polls pays too, if it also blocks: with 300 µs of work and a nap of 50 µs it makes 197 turns a second and not 708 beside two busy loops, and 20 and not 168 beside sixteen. A silent peer is reported no later.

**An attempt that was dropped.** An offer only once in 20 ms leaves that thread 5,000 and 420 turns. But the root on 4 cores then gets 30 to 70 ms in a second, and the gather takes from 11 to over 30 s.

**The check's cores.** It is written for 8, as the first reproduction was, but `tests/bugs/run` gave it 4 and ran the open bugs beside it. It failed so once, on a machine with a load of 100, which is [the limit that remains](starved_root_is_given_up.md).
It now runs alone, and takes its 8. The check itself is unchanged.
