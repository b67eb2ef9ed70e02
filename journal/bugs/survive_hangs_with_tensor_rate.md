# A tensor as the rate hung the loop

Found by an independent test of c69290e7, made by a model.

**Cause.** Its `repr` was watched, recursively.

**Fix.** The code that watched `train` is deleted.

**Test.** Its check has not been ported or run again.
