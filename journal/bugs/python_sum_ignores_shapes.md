# Python's `all_reduce` added arrays of different shapes

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** The arrays were flattened, and the ranks compared only their sizes.

**Fix.** The ranks of a reduction compare a hash of their shapes, without dimensions of 1. Other collectives only move elements, and still do not.

**Test.** The scenario `python_sum_ignores_shapes`.

**Cost.** Ranks of other languages have no shapes, so Python ranks that reduce with them must give flat arrays.

A model's test of that fix found that the other collectives still ignored shapes. All now compare them, in Python and in torch, and an output must fit its input. torch's `broadcast` sends the root's shape in a small broadcast of its own, so that a flat buffer may still receive any shape. torch's all-to-alls compare only a rank's own block, since each pair of ranks may have another shape.
