# `accumulate` and `atomic` added a masked array's masked values

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** `np.asarray` dropped the mask, and only collectives looked for one.

**Fix.** Data that is combined must have no masked elements. `unmasked` enforces that for collectives, accumulates, atomics and their comparands.

**Test.** The scenario `python_accumulate_adds_masked_values`.

**Cost.** One test for each call.
