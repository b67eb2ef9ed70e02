# What happened

**This bug is open.** Under `sennit mpirun` on Open MPI 4.1.4, a persistent send took its bytes from the start of the buffer, and not from the offset at which its datatype begins. So did
an `MPI_Put` of more than 8 KiB. Nothing failed. MPICH's test `putfence1` showed it.

**Cause.** A fault of Open MPI's `pml/cm`, which ignores the true lower bound of a contiguous datatype in such a request (open-mpi/ompi issue 11751, mended in June 2023, so after 4.1.5). It shows over `tcp;ofi_rxm` too,
and the plug-in is only handed the wrong address. Persistent sends always had it. Puts have it since [they go by `osc/pt2pt`](mpirun_puts_reach_wrong_rank.md), which uses those; the fault of `osc/rdma` struck every datatype.

**Attempts.**

- A larger `osc_pt2pt_buffer_size` mends puts up to that size only, and no persistent send.
- `pml/ob1` over `btl/ofi` gives the right answers. But Open MPI then matches and buffers by itself, so small sends succeed undelivered, and nothing caps a receiver's unexpected messages.
  That breaks two promises for every program, so it is not the default. The plug-in now announces such an endpoint, so that `sennit mpirun --mca pml ob1 --mca btl_ofi_mode 1` works as a way round.

**Test.** `tests/bugs/mpi_sends_from_wrong_offset`, which is expected to fail.
