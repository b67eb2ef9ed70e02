# `sennit mpirun`'s heartbeats fill the ranks' own logs

**Found by** a model that tested 0884e05c.

**How it showed.** With `--output-filename`, each rank's log has about 14 lines of announcements, and gains two each second after `MPI_Finalize`. c69290e7 wrote one.

**Cause.** A rank's witness reports through standard error, which mpirun copies to the files before the relay filters it.

**State.** It is open, and no fix was tried. The heartbeats stay, since a job would otherwise hang if a machine is lost then.

**Test.** The scenario of this name is an expected failure.
