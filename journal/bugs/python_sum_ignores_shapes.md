# Python's `all_reduce` added arrays of different shapes

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** The arrays were flattened, and the ranks compared only their sizes.

**Fix.** The ranks of a reduction compare a hash of their shapes, without dimensions of 1. Other collectives only move elements, and still do not.

**Test.** The scenario `python_sum_ignores_shapes`.

**Cost.** Ranks of other languages have no shapes, so Python ranks that reduce with them must give flat arrays.
