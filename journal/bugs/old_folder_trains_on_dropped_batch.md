# An earlier folder was trained on its dropped samples

**Found by** a model that tested the upgrade from c69290e7. A finished run with `drop_last` made one more step, on the samples that it had dropped, or died because they were too few.

**Cause.** An epoch counted as ended only when its position had reached the data set's length.

**Fix.** `sample_in` counts the epoch's rounds from its order and `drop_last`.

**Test.** The scenario of this name.
