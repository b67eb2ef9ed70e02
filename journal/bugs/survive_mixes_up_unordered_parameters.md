# Parameters were swapped between layers

Found by an independent test of c69290e7, made by a model. With an optimizer that was made from a set, three ranks each had another layer frozen.

**Cause.** They were named by their places in the optimizer.

**Fix.** Any other path now comes first.

**Test.** The scenario of this name, with the finder's fault and control.
