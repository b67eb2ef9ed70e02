# The bits of a reduced NaN depended on the array's length

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** Of two NaNs a processor returns the first, and the compiler may order the operands of a vector loop and of its tail differently.

**Fix.** Every NaN that a sum or product gives becomes the plain quiet NaN.

**Test.** The scenario `nan_bits_depend_on_length`.

**Cost.** Each vector takes a comparison and a selection, and a NaN's payload is lost.
