# A layer for Open MPI's faults

**The problem.** About 1,600 lines of the provider patched Open MPI's private tables, and its queue and its sends asked on every call whether Open MPI was the client.
That also caused a bug. Open MPI 5 builds `mtl/ofi` and `btl/ofi` into its libraries, so a backtrace took the queue of the second for that of the first. Under `MPI_THREAD_MULTIPLE`
`btl/ofi` then got the extra entry that releases the request lock, and aborted with "unknown completion type". No mpi4py program could make a window.

**The options.**

| option | outcome |
|---|---|
| Delete the repairs. | Open MPI would give wrong answers again, in the cases of `journal/bugs/mpi_*`. |
| A second library that `sennit mpirun` preloads. | Not built. A job under `srun` or plain `mpirun` would lack the repairs without a word. |
| A layer within the plug-in that wraps libfabric's tables of calls. | Chosen. |

**The design.** `bindings/libfabric/open_mpi` is named only by the entry point. When Open MPI opens a domain, the layer reads its version, applies the repairs that `layer.cpp` lists for it,
and gives that domain's queues and endpoints wrapped tables. The two components are told apart by what they ask for, since only `mtl/ofi` uses tags. Other clients get the provider's own tables.
A series whose source nobody has read, from 5.1 on, is refused, since its tables may differ. What any MPI needs is in `bindings/libfabric/mpi`.

| repair | versions |
|---|---|
| A lock round requests under threads; blocking sends; matched receives; local copies; collectives of mixed datatypes | 4, 5.0 |
| Sends from a datatype's offset | before 4.1.6 |
| Releasing the datatypes of sends | before 4.1.7, and 5.0 before 5.0.4 |
| Refusing persistent buffered sends | before 5.0.11 |
| Waits for a finalized rank; `osc/pt2pt`; refusing some windows of `osc/rdma`; cancelled sends; answers from `MPI_Mrecv` | 4 |
| The second that `btl/ofi` sleeps as it closes; truncated receives; a fence in place of `PMIx_Connect` | 5.0 |

The endpoint that only serves windows takes any free port. It used to ask for `SENNIT_PORT` too, and Open MPI crashed when that was refused.

**Starting and ending.** These are the seconds for an empty job on two hosts, as the median and range of five alternating runs. Loading Debian's libfabric takes 0.32 s of version 4's time.
The 0.1 s by which version 5 trails TCP was not broken down.

| | before | with the layer | `btl tcp` |
|---|---|---|---|
| Open MPI 5.0.11 | 1.76 (1.74 to 1.91) | 0.76 (0.74 to 0.82) | 0.65 (0.63 to 0.76) |
| Open MPI 4.1.4, where `btl/ofi` is now left out | 1.63 (1.62 to 1.69) | 0.68 (0.63 to 0.78) | 0.32 (0.30 to 0.38) |
