# A NumPy scalar of another dtype was written to a remote array as raw bits

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** Only an `ndarray` was compared with the remote array.

**Fix.** Every buffer that has a type is compared with the remote array's. Only mere bytes pass as they are.

**Test.** The scenario `python_scalar_write_ignores_dtype`.

**Cost.** One conversion for each access to a remote array.
