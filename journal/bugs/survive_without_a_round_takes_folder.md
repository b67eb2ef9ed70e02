# A training job that made no round took the folder over

**Found by** a model that tested training folders. A look at the model, with 0 steps, ended a running job's writes, and replaced a commit of two ranks by one of one.

**Cause.** The final state was saved even if it was the commit that had been resumed.

**Fix.** It is saved only if the loop has moved on from there.

**Test.** The scenario of this name.
