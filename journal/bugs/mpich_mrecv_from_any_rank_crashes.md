# On MPICH, `MPI_Mrecv` into a vector crashed after a probe from any rank

**Found by** an independent test of a86206d6, made by a model.

**How it showed.** On a split communicator, every run had a segmentation fault in `MPIDI_OFI_do_irecv`. A named sender or a contiguous buffer passed. It crashed over libfabric's `tcp` too.

**Cause.** By the source of 5.0.2, a matched receive looks its sender's address up only if it is into several blocks. Which part of that look-up is wrong was not traced.

**Fix.** `sennit mpirun` sets `MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK=0`, so that MPICH never takes that path. MPICH has read it before it opens a domain, so it is also among the settings for other launchers.

**Cost.** Messages of a few blocks are copied at both ends, as those of many were already.

**Test.** The scenario of this name.
