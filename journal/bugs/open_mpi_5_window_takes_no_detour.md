# On Open MPI 5, one-sided calls took no detour

**Found by.** A tester, which was a model.

**How it showed.** With two of three machines cut apart, messages passed, but an `MPI_Put` ended the job with `peer_unreachable`.

**Cause.** `btl/ofi` has its own address vector, which Open MPI fills at each peer's first use. So no relay knew both ends.

**Fix.** A rank's first window adds all ranks of its world. Ranks that have made no window still cannot relay these calls.

**Test.** The scenario of this name.
