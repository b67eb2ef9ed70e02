# A scaler killed the survivors

Found by an independent test of c69290e7, made by a model. After one kill between `unscale_` and `update`, rank after rank died in the repeated step.

**Cause.** It remembered the interrupted step.

**Fix.** A restore clears that.

**Test.** The scenario of this name, with the finder's fault and control.
