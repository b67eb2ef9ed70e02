# Fortran takes an empty section for an assumed-size array

**Found by** an independent test of a86206d6, made by a model.

**How it shows.** A send of `a(2, 1:-1)` ended the job with "an assumed-size array has no size". The bounds `1:0` and `1:-2` worked.

**Cause.** gfortran 12 gives such a section the extent -1, which is the standard's mark of an assumed size.

**Fix.** An assumed-size array is contiguous, so a section with any other stride is now taken as empty.

**What is left.** No fix is possible for a contiguous one. The descriptors of `a(:, 2:0)` and of a dummy `b(4, *)` were printed, and their bounds, strides, offsets and flags are equal. To take both as empty would drop the second's data with no error. The refusal now names the remedy.
Only a dummy of assumed shape makes the compiler tell them apart, and procedures with those [would shut out the programs' own wrappers of assumed rank](../fortran-descriptors.md).

**Tests.** `fortran_takes_empty_row`, and the scenario of this name, which is expected to fail.
