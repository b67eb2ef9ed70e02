# After a change of precision and a failure, the ranks trained apart

**Found by** a model that tried fresh loops under `survive`. The loop called `model.double()` and wrapped the model again.

**Cause.** The load changed the parameters' dtype, which detaches the wrapper that `train` has made.

**Fix.** That wrapper is also set up again if a dtype or a shape has changed.

**Test.** The scenario of this name.
