# Changes before the loop were repeated

Found by an independent test of c69290e7, made by a model. A trial `forward` with a spectral norm, or one zeroed row, changed the weights after a kill.

**Cause.** Only samples of the weights decided on a reload.

**Fix.** The loop always reloads.

**Test.** The scenario of this name, with the finder's fault and control.
