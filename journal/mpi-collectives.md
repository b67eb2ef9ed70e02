# MPI's small collectives in shared slots

Among 24 ranks of one machine, a barrier or an all-reduce of 8 bytes through Open MPI took 11 to 16 µs on Sennit, and 3 to 4 over UCX. Open MPI makes them by recursive doubling, which is six messages in a row,
and across machines every rank uses the network in several of those rounds. An independent study of 9eaccee6, made by a model, found that Open MPI's own code above libfabric costs more than all of its UCX path,
so no tuning of messages could close the gap. Its trial of slots among 4 ranks had 1.1 to 1.8 of UCX's speed. That trial served only `MPI_COMM_WORLD` on one machine, and waited for ever for a rank that had failed.

## The design

[The page on internals](../docs/internals/libfabric.md#mpi_barrier-and-mpi_allreduce-under-open-mpi) describes it. It shares the slots, their memory, the hierarchy and the combining of slots with the native collectives.

| question | choice | what else was considered |
|---|---|---|
| Where to enter | The functions by which `coll/tuned` chooses, as for the all-to-all. That covers Fortran and leaves out intercommunicators. | Replacing `MPI_Allreduce` would miss Fortran, and repeat the checks of arguments. |
| Who carries the messages | The communicator's own pml, so they are ordered with Open MPI's other collectives and fail as those do. | A native `Group` on a second endpoint would bring a second way to fail, and more sessions for each communicator. |
| What happens after a miss | Our own messages, in the order of the slots. | Falling back to Open MPI's algorithm is less code, but the last bits of a sum would then depend on timing. For the same reason the first all-reduce already goes our way, or a restarted job would differ from one that ran through. |
| How long to wait in the slots | 10 ms, with Open MPI's progress in each turn after the first 32. | The native 50 µs is for a caller that could sleep. MPI spins anyway, and a gateway's trip through the network is as long. |
| The tree | Four children for seats. For machines, one more than the fewest seats and at most eight, since a slot holds one part. | The native exchange has a root with 16 children, which by messages would be slower than Open MPI for communicators without slots. A binary `Hierarchy` of 17 has a leaf beside a subtree of 16. |
| Where the state lives | At the end of the module of `coll/tuned`, whose class the layer extends. | An attribute, as the all-to-all had, costs a search in each call. And `MPI_Finalize` makes barriers for files and windows that are still open, when a `PMPI_` call would abort. |
| Which operations | The predefined ones, by Open MPI's own functions, at 8 ns for each rank. | With a program's own operation the ranks may give different datatypes, and so could disagree on the way. Our own kernels would save at most 0.15 µs among 24 ranks, and treat NaNs differently. |

Two limits were chosen by reasoning, and not swept: the 10 ms, and that a machine whose parts exceed 16 KiB together uses messages.

## Figures

An idle AMD EPYC of 32 cores, with LTO and default settings, on `netlab`'s `clean`. All ran under Open MPI 5.0.11, unpinned, in three turns. The rival is UCX 1.22 over shared memory and tuned TCP.
A figure is the median, in µs for a call, of up to 400 batches of 100 calls, and every sum is checked.

| 24 ranks on one host | before | after | UCX, beside "after" |
|---|---|---|---|
| barrier | 12.7, 10.8, 16.5 | 1.35, 1.27, 1.40 | 3.61, 3.35, 3.44 |
| all-reduce of 8 B | 13.5, 10.9, 13.5 | 1.96, 1.88, 2.21 | 3.13, 3.01, 2.86 |
| all-reduce of 512 B | 15.0, 15.0, 14.9 | 4.68, 4.64, 5.19 | 8.58, 7.82, 7.40 |
| broadcast of 8 B, the root rotating | 2.99, 2.84, 2.96 | 2.73, 2.75, 2.74 | 1.27, 1.15, 1.14 |
| reduce of 8 B, likewise | 4.88, 4.04, 4.78 | 4.06, 4.25, 4.25 | 2.41, 2.19, 2.21 |

With UCC turned on, the rival's barrier took 4.4 to 5.1 µs and its all-reduce 3.8 to 5.3.

A second series had the lean local path on both sides. The rival ran with and without `coll/han`, and the table gives the faster of the two.

| | before | after | UCX | speed, by medians |
|---|---|---|---|---|
| 1 x 24, barrier | 13.3, 14.8, 13.8 | 1.43, 1.32, 1.35 | 3.50, 4.01, 3.40 | 2.6 |
| all-reduce of 8 B | 13.3, 12.0, 11.0 | 2.05, 1.94, 1.98 | 3.18, 3.39, 3.18 | 1.6 |
| all-reduce of 512 B | 15.7, 15.7, 13.8 | 5.06, 5.05, 4.73 | 8.13, 9.49, 8.42 | 1.7 |
| 3 x 8, barrier | 83, 101, 84 | 21.5, 25.0, 22.4 | 68, 65, 66 | 2.9 |
| all-reduce of 8 B | 63, 67, 64 | 22.0, 24.1, 22.2 | 45, 49, 46 | 2.1 |
| all-reduce of 512 B | 66, 75, 66 | 26.6, 26.8, 27.2 | 52, 53, 55 | 2.0 |
| 4 x 2, barrier | 41, 43, 50 | 46, 34, 34 | 37, 38, 40 | 1.1 |
| all-reduce of 8 B | 44, 46, 40 | 45, 36, 33 | 32, 38, 39 | 1.1 |

At 4 x 2 a machine has two gateways for three other machines, so there are two levels, as in recursive doubling.
A communicator that gets no slots took 12.2 to 13.6 µs for the barrier among 24 ranks, and 12.8 to 14.4 for the all-reduce. So within a machine all of the gain is the slots', and the way by messages is about as fast as Open MPI's own.

**The solver of `bench/run mpi` gains nothing.** It spells out its sums with `MPI_Sendrecv`, and at 4 x 1 no ranks share a machine anyway. A copy that calls `MPI_Allreduce` took these µs for an iteration. UCX had `coll/han` here.

| | before | after | UCX |
|---|---|---|---|
| 3 x 8 | 182, 197, 186 | 130, 118, 127 | 148, 165, 148 |
| 4 x 2 | 151, 165, 149 | 173, 140, 134 | 206, 178, 197 |
| 4 x 1, where nothing has changed | 103, 130, 150 | 119, 126, 111 | 110, 118, 125 |

The first series lost its runs at 3 x 8, since the daemons of Open MPI 5 on `netlab`'s hosts removed each other's folders in the shared `/tmp`. Each now has its own.

## Checks

mpi4py 4.1's 64 files of tests ran on Open MPI 5.0.11. With 3 ranks on one host all passed but `test_ulfm`, whose three known cases failed. At 2 x 2 on two busy cores, that and `test_spawn` failed as they did before, and three files met a limit of 60 s.
None of those was a hang of ours. `test_rma` and `test_rma_nb` passed with more time, the second in 84 s where TCP took 67. `test_io` had been given a folder that the two hosts did not share,
and in that it stands still over TCP too. In a shared one it passed. Four ranks that were stopped at random, for up to 20 ms at a time, got 345,000 sums right, on one host and at 2 x 2 with loss.

## Review

A model that had not written the change drew calls at random and checked every result, under Open MPI 4 and 5. It used 46 datatypes with all their predefined operations, sizes around the limit, operations of its own, and ranks that came about 10 ms late.
Up to 22 communicators were made and freed in every way, also by three threads, while large sends, non-blocking collectives and one-sided calls were pending. The jobs had up to 34 ranks on one host, or 14 on 10 uneven ones with loss.
No answer was wrong, no barrier ended early, and a sum's bits were equal among ranks, runs and the two versions. That held with ranks stopped at random, without System V segments to spare, and with ranks that could not see each other's.
A killed or stopped rank ended the job, or under ULFM let it shrink. Sessions and spawned ranks worked, and no file or segment was left.

Crashes with `coll/sync` and with monitoring, and the failure of a second session across hosts, happened without Sennit too. One job of 18 threads on four crowded cores met its limit of 60 s under Open MPI 4.
It left no trace. Run again it ended in 21 and 22 s, and in 60 s with Open MPI's own algorithms, so it was most likely slow and not stuck.

**Opening the slots cost as much as thousands of calls.** Open MPI replaces `shmdt` by a function that parses `/proc/self/maps`, and finding a segment detaches from several.
So a communicator that lived for 33 all-reduces took two to seven times as long as before. Segments are now detached by the system call itself, and the search asks for the user's id once and not twice for each segment.
The two changes were measured only together. These are medians of 100 in µs, in three turns of two ranks on a busy machine without LTO.

| | before | after |
|---|---|---|
| Open MPI 4, the 32nd all-reduce | 2,156, 5,241, 3,726 | 140, 260, 282 |
| `MPI_Comm_free` | 615, 1,225, 883 | 17, 17, 12 |
| Open MPI 5, the 32nd all-reduce | 2,289, 1,931, 2,183 | 171, 221, 376 |
| `MPI_Comm_free` | 594, 544, 579 | 15, 20, 36 |

`munmap` would detach too, but in a forked child it could take other memory at that address. The search still visits every segment of the machine, so among two ranks the slots pay only after some hundreds of calls.

## What was left alone

- **Broadcast and reduce.** In the slots they would take as long as a barrier or an all-reduce, which would halve the times above. But every rank would wait for the last one to arrive, where today a root or a leaf goes on at once.
  That gains a microsecond in a loop of nothing else, and can lose any time in a program whose ranks are uneven. A broadcast's ranks may also give different datatypes. They have since got [a way without a meeting](small-messages.md).
- **MPICH.** It has shared memory and a hierarchy of its own, and took 3.0 to 3.4 µs for the barrier and 3.8 to 4.1 for the all-reduce. The plug-in can replace only its public calls, and [an address that was looked up early](limits.md#an-early-address-of-an-mpich-call) still leads to MPICH's own.
  So two ranks could take different ways, and hang. Our messages would also need a second communicator for each, of which MPICH has few.
- **Machines with one rank each.** A direct exchange among four takes three sends in a row, and recursive doubling two trips, which cost about the same. This was not measured.

## The plug-in's own cost

`bench/run instructions -c mpi-shm` counts the instructions of one small send and its receive. Each use of a `thread_local` in a library that is loaded at run time calls `__tls_get_addr`.
The thread that loads the plug-in now has plain variables, and two helpers of a receive are inlined. That took 4,415 instructions to 4,213 under Open MPI 4, and 4,361 to 4,285 under Open MPI 5.
There the plug-in keeps about 340, of which no function has more than 91: they fill in the options of a post, and copy a completion into libfabric's form.

The model `initial-exec` would spare all such calls, but `dlopen` fails once other libraries have used up the room for it. Descriptors (`-mtls-dialect=gnu2`) are known to overwrite vector registers in older versions of glibc. Neither was tried.

## No pml of our own

The study's lean engine in the place of Open MPI 4's pml had 1.1 to 1.35 of UCX's speed. It was to be built only as a proper component that replaces patches of Open MPI's tables, and adds none. That does not hold:

- A component is compiled against the inner headers of one series, for its requests, communicators and convertors. conda-forge's Open MPI 5 does not install those, and the plug-in is one file that serves 4 and 5.0 alike.
  Without the headers it would be more tables of guessed offsets, and far larger ones.
- It must fall back on `pml/cm` for any version that it does not know, and for that the repairs of `pml/cm` and `mtl/ofi` must stay. It would replace none.
- The trial had no probes, cancels, persistent or buffered sends, derived datatypes or threads. Those are where `pml/cm` has the faults that the layer repairs.
