# Small messages again, and MPI's broadcast and reduce

**The problem.** Within a host, MPI's small broadcast and reduce had 0.4 to 0.5 of the speed of Open MPI 5 over UCX, and its ping-pong 0.43 between near cores. We guessed that the plug-in and [the local path](local-path.md) still spent instructions and fences
that would lift all three. **They do not.** Six trials there gained nothing that repeats. The two collectives now avoid messages instead.

## Method

Builds had LTO and default settings, under Open MPI 5.0.11. In the *races*, all contenders stay alive, pinned to the same cores, and take turns of milliseconds. Every result is checked, and a speed is the median of the rounds' ratios.
"Zen 3" is a virtual machine of 32 cores that ran nothing else, but whose host took up to a seventh of them away. Its cores were mostly far, at 225 ns for a line. "Xeon" is four cores of a very busy machine of family 6, model 207, at 90 to 100 ns.

## Where a message's time goes on the Xeon

| speed against UCX, in two races | ping-pong of 8 B | exchange | stream | ping-pong of 1 KB |
|---|---|---|---|---|
| natively | 1.05, 0.96 | 0.43, 0.44 | 0.88, 0.86 | 1.31, 1.25 |
| through MPI | 0.65, 0.55 | 0.40, 0.40 | 0.31, 0.30 | 1.06, 1.05 |

In MPI's ping-pong the plug-in has 48% of the samples, of which 12 are the load that waits for the line. No other instruction of it has over 0.5%. The clock has 10%, and Open MPI nearly all the rest.
We have no atomic instruction between an arrival and its reply. Open MPI's `mca_part_persist_progress` has two in every poll, and takes 5%. The machine has no counters, so these are samples of the clock.

[The switches](patches/local-switches.patch) apply to 80c194a9. These are speeds through MPI against the unchanged build, in one race on the Xeon and three on the Zen 3.

| | ping-pong: Xeon; Zen 3 | exchange | stream |
|---|---|---|---|
| a second job of the unchanged build | 1.02; 0.97-1.02 | 1.02; 0.98-1.03 | 0.98; 1.00-1.02 |
| immediate data is copied field by field, to avoid a stalled load | 1.00; 0.98-1.02 | 1.00; 0.98-1.00 | 1.02; 0.98-1.03 |
| and the reply's line is not claimed early | 0.96; 0.76-0.90 | 0.97; 0.89-0.97 | 0.99; 1.00 |
| or `cldemote` follows a frame's store | 1.04; 1.00-1.01 | 1.09; 0.98-1.01 | 0.98; 1.00-1.01 |
| or a poll in a tight loop looks 16 times | 1.04; 0.99-1.00 | 1.01; 0.98-1.01 | 1.01; 1.01-1.02 |
| or a stream leaves the next line to its reader | 1.06; 0.98-1.03 | 1.01; 0.98-1.02 | 1.01; 0.95-0.98 |
| or the check for a pause is left out, which P5 forbids | 1.06; 1.02-1.04 | 1.03; 0.99-1.00 | 1.05; 0.99-1.02 |

The switch for streams changes nothing in a ping-pong, so the Xeon's noise is 6%. Only `cldemote` in an exchange is beyond that, with 1.07 natively too. A Zen 3 ignores that instruction, and no idle Xeon could be had, so it is not proven and was not kept.

## Broadcast and reduce

[The slots](mpi-collectives.md#what-was-left-alone) would make every rank wait for the last, which can cost an uneven program any time. So a rank writes its part into a ring of its own, and goes on. [The page on internals](../docs/internals/libfabric.md#mpi_bcast-and-mpi_reduce-under-open-mpi) has the rules.

| question | choice | what else was considered |
|---|---|---|
| A reader whose writer is silent | It leaves a wish, and receives an empty message, so it fails as any receive does. | Posting a watch and canceling it needs `PMPI_Cancel`, which aborts within `MPI_Finalize`. |
| A writer whose ring is full | It waits once for 10 ms, and then sends messages until a cell is free. | Waiting for good would hang programs that run far ahead, which Open MPI lets pass. |
| From which call on | The first reduction, so that its bits never change, and the 32nd broadcast. | Open MPI's own `coll/han` also makes all ranks meet in a communicator's first call. |
| Who combines | The head of up to 32 seats reads all their parts, in the binomial tree's order. | The first version passed partial sums up that tree. It had 0.64-0.79 of UCX's speed among 24 ranks, and with 512 B among 4 it was a quarter slower than Open MPI's own. |

The 16 cells and the 32 seats were not swept. Under ULFM both calls remain Open MPI's.

These are µs for a call in three races on the Zen 3, among 24 ranks of one host. The root rotates unless it is called fixed.

| | before | after | UCX | speed before | after |
|---|---|---|---|---|---|
| broadcast of 8 B | 8.4, 5.0, 4.2 | 3.4, 1.5, 1.3 | 1.6, 1.5, 1.3 | 0.20-0.39 | **0.90-1.20** |
| reduce of 8 B | 14, 7.1, 5.1 | 3.6, 2.2, 2.0 | 3.6, 3.1, 2.9 | 0.36-0.53 | **0.79-1.45** |
| broadcast, fixed | 3.5, 3.5, 2.9 | 0.79, 0.60, 0.47 | 0.86, 0.80, 0.78 | 0.23-0.28 | **1.04-1.63** |
| reduce, fixed | 7.5, 6.3, 3.7 | 2.7, 2.7, 1.9 | 1.3, 0.85, 0.82 | 0.13-0.21 | **0.29-0.44** |
| broadcast of 512 B | 6.9, 6.0, 4.2 | 4.1, 2.6, 2.0 | 10, 9.2, 7.1 | 1.2-1.6 | **2.4-3.7** |
| reduce of 512 B | 13, 7.7, 7.7 | 5.8, 3.0, 2.3 | 12, 8.6, 7.9 | 0.82-1.3 | **2.2-3.4** |
| all-reduce of 8 B, unchanged | 6.3, 2.7, 3.4 | 4.3, 2.7, 2.8 | 5.2, 4.3, 3.6 | 0.87-1.8 | 1.2-1.7 |

Among 4 ranks the first four rows went from 0.44-0.61, 0.54-0.75, 0.36-0.62 and 0.19-0.26 to 1.02-1.19, 1.24-1.40, 0.77-0.81 and 0.78-1.02. In a loop of reductions to one root, that root is the limit: it combines all parts, where a tree would share them out.

The next are whole runs with 8 bytes, unpinned and in turn. The first of each had the busiest host.

| µs | before | after | UCX |
|---|---|---|---|
| 1 x 24, broadcast between barriers, the ranks' mean | 3.5, 6.8, 3.8 | 8.8, 0.94, 1.2 | 1.1, 2.6, 2.0 |
| reduce, likewise | 2.1, 2.6, 3.0 | 1.2, 0.72, 0.62 | 1.4, 2.1, 1.3 |
| broadcast in a loop | 4.3, 12, 8.8 | 85, 12, 2.9 | 2.5, 3.7, 1.7 |
| reduce in a loop | 8.2, 7.4, 15 | 21, 5.0, 1.5 | 3.2, 3.8, 3.0 |
| a communicator that lives for one reduce | 231, 221, 96 | 304, 187, 98 | 35, 41, 37 |
| 3 x 8, broadcast | 25, 39, 23 | 59, 16, 8.1 | 16, 20, 21 |
| reduce | 129, 117, 46 | 17, 21, 13 | 22, 36, 28 |
| 4 x 2, broadcast | 38, 53, 42 | 28, 31, 27 | 33, 31, 23 |
| broadcast of 512 B | 20, 25, 27 | **28, 33, 33** | 35, 31, 29 |
| reduce | 44, 64, 50 | 41, 46, 38 | 31, 29, 20 |
| 192 ranks on 32 cores, broadcast between barriers | 427, 697, 455 | 102, 81, 63 | |
| reduce, likewise | 96, 88, 89 | 17, 15, 14 | |
| broadcast in a loop | 100, 103, 149 | **576, 422, 464** | |
| reduce in a loop | 525, 604, 394 | 149, 256, 157 | |
| a communicator that lives for one reduce | 5,031, 2,718, 3,099 | **5,571, 9,362, 3,405** | |

**What it costs.** With six ranks on a core, a loop of broadcasts whose root rotates takes four times as long. We suppose that each new root waits for its core behind ranks that are all spinning, but did not trace it. With a fixed root it took 15 to 16 µs, against 19 to 28.
A communicator's first reduce now gathers the host names, and the slots' segment grows by 10 KB for each rank. No message's path has changed, so the native night and large messages were not measured again.

## Checks

A model that had not written the change read the protocol, and ran 39,000 random calls of 11 collectives under each of Open MPI 4 and 5, with sleepers, split communicators and uneven hosts. None was wrong.

Our own test hung at first, in a broadcast of no bytes that some ranks gave as a count of 0 and others as an empty datatype. Open MPI 4 hangs in that without Sennit too. The plug-in now returns at once from it.
