# A failure split an array from its view

Found by an independent test of c69290e7, made by a model. After a kill, the job trained on a stale copy of its replay memory.

**Cause.** Only tensors were searched for shared memory.

**Fix.** Commits hold such links, or refuse them.

**Test.** The scenario of this name, with the finder's fault and control.
