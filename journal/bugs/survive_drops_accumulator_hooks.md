# Survivors lost hooks on autograd's nodes

Found by an independent test of c69290e7, made by a model. After one kill, a survivor no longer clipped its gradients.

**Cause.** All accumulators were renewed.

**Fix.** Those that the program keeps stay.

**Test.** The scenario of this name, with the finder's fault and control.
