# A pause during which nobody waited ended the job at the next MPI_Probe

**How it showed.** A rank probed for another, received, and computed. Meanwhile the other was paused for 13 s. The next `MPI_Probe` ended the job, though both were well again. **Found by** a tester of the plug-in.

**Cause.** [The first probe's watch](mpi_probe_never_sees_silence.md) had failed, and its completion was still in the queue, since the rank had not polled. So it could not be withdrawn, and its failure was taken for the second probe's.

**Fix.** Such a watch is marked as lapsed. Its failure is ignored, and a new watch takes its place.

**Test.** The scenario `mpi_old_watch_ends_later_probe`.

**Cost.** The new watch begins 100 ms later.
