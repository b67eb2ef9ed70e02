# An older commit was restored into the wrong tensor

Found by an independent test of c69290e7, made by a model. A folder of 7230534e gave a function's default the values of a tensor in its closure.

**Cause.** The order of a function's parts had changed, with no new format.

**Fix.** Commits have a number, and older ones are read with the walk of their time.

**Test.** The scenario of this name, with the finder's fault and control.
