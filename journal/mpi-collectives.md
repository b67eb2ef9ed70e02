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

FIGURES
