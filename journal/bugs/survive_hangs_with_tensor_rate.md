# A tensor as the rate hung the loop

Found by an independent test of c69290e7, made by a model. On PyTorch 2.13, the guide's loop over epochs spun with no fault.

**Cause.** Its `repr` was watched, recursively.

**Fix.** The code that watched `train` is deleted.

**Test.** The scenario of this name, with the finder's fault and control.
