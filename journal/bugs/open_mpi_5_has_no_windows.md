# What happened

Under `sennit mpirun` on Open MPI 5.0.7, every `MPI_Win_create` failed with `MPI_ERR_WIN`.

**Cause.** Version 5 starts its `btl` components only from `pml/ob1`, and `--mca pml cm` kept that from being tried. So `osc/rdma` found no `btl/ofi`.

**Fix.** For version 5 the launcher gives `--mca pml ^ucx`. Then `ob1` is tried, and `cm` outranks it. The launcher still fails a job whose messages did not go through the plug-in.

**Test.** `SennitMpirun.LetsOpenMpi5StartTheComponentThatItsWindowsNeed` checks the flag. By hand, the programs of `mpi_sends_from_wrong_offset` then gave no wrong value on 5.0.7, on one machine.

**Cost.** None.
