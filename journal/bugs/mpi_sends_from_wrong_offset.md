# What happened

Under `sennit mpirun` on Open MPI 4.1.4, calls with derived datatypes gave wrong answers, and nothing failed. MPICH's test `putfence1` showed the first. A comparison of every call with `MPI_Pack` showed the rest.

| call | fault of Open MPI | what the plug-in now does |
|---|---|---|
| A persistent send, any `MPI_Get`, and a large put or accumulate, whose datatype is one run of bytes at an offset | `pml/cm` ignores the offset (open-mpi/ompi issue 11751, mended in 4.1.6). `osc/pt2pt` sends by such requests. | It moves the offset from the datatype to the address. |
| An accumulate into whole rows of a subarray | The target uses the lower bound, and not the first byte. | It resizes the datatype so that both agree. |
| `MPI_Bsend_init` | Later starts send the first start's data, from a freed buffer. | It refuses the call. |
| An `MPI_Get_accumulate` of over 8 KiB into a derived datatype | The target swaps two datatypes, and overruns its heap. | It refuses the call, and names the parameter that lets it through. |

**Fix.** When Open MPI 4 opens a domain, the plug-in wraps five entries in those components' exported tables of calls (`open_mpi_repairs.cpp`). The datatypes that it passes on are equivalent, so they are right in a mended release too.
The tables are the same from 4.0.0 to 4.1.8, but only 4.1.4 was run.

**Attempts.** No choice of components and parameters is right.

- `pml/ob1` over `btl/ofi` mends only the first row. Its eager limit is a constant in the source, so an `MPI_Isend` of 1 KiB succeeded 2 s before its receive even with `btl_ofi_eager_limit` at 56. Nothing caps its unexpected messages either.
- `osc/rdma` leaves persistent sends wrong, fetched wrong values in every small `MPI_Get_accumulate` of the comparison, and has [its other faults](mpirun_puts_reach_wrong_rank.md).
- A larger `osc_pt2pt_buffer_size` mends only puts and accumulates up to that size, and no get or persistent send.
- MPI's profiling interface does not see the sends of `osc/pt2pt`, nor calls from Fortran.

**Test.** The scenario `mpi_sends_from_wrong_offset`. Its control, the run over `pml/ob1`, has given way to that comparison.

**Cost.** The plug-in relies on private tables of a series that has ended. The two calls are refused even where they happened to be right. A mended call builds a datatype, which Open MPI before 4.1.7 never frees.
An Open MPI that is linked statically exports no tables, and [is refused](static_open_mpi_keeps_faults.md).
