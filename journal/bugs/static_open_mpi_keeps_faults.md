# What happened

A program that was linked with a static Open MPI 4.1.4 got [all of its wrong answers](mpi_sends_from_wrong_offset.md) under `sennit mpirun`, and exited with 0.
Under another launcher it could also [go on past a lost message](static_mpi_goes_on.md), unless its user had set `FI_SENNIT_MPI`.

**Cause.** The plug-in looked for Open MPI and its tables by their symbols, and such a program exports none.

**Fix.** Each component of Open MPI has a description among its data, with its name and version. The plug-in searches the data of its callers for that of `mtl/ofi` or `btl/ofi`, which also works in a stripped program.
If it then cannot make its repairs it refuses the domain, and says to link with the shared library. A static MPICH is known by the names of its settings.

**Tests.** `Incarnations.AnOpenMpiThatCannotBeRepairedGetsNoDomain`, `AStaticallyLinkedOpenMpiIsKnownWithoutTheVariable` and `static_mpich_is_refused` have stand-ins, since Debian has no static MPI.
By hand, 4.1.4 was built from source. Its static programs had 4,096 wrong values before, and now end in `MPI_Init` with the message. With the components built into a shared `libmpi` all checks pass.

**Cost.** A static Open MPI 4 or 5 no longer runs on the plug-in, and neither does another client of libfabric in such a program. Opening a domain reads the program's constants and its callers' data once.
