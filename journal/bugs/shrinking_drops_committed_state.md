# Shrinking dropped what rank 0 had committed

Found by an independent test of c69290e7, made by a model. After rank 0 was lost, the job ended well, but rank 0's history had only the later steps.

**Cause.** Inherited parts were ignored.

**Fix.** Rank 0 goes on from rank 0's part, and the plain data of other lost parts is in `state.lost_ranks`, which enlarges later commits.

**Test.** The scenario of this name, with the finder's fault and control.
