# A replacement kept a removed hook

Found by an independent test of c69290e7, made by a model. A hook of the warm-up zeroed a replacement's gradients for the rest of the job.

**Cause.** Commits did not list the hooks.

**Fix.** They do, and the loop removes them again.

**Test.** The scenario of this name, with the finder's fault and control.
