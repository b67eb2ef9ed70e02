# `torch.func.grad` crashed

Found by an independent test of c69290e7, made by a model. Every rank died in its first step if the transformed function read the state or used `no_grad`.

**Cause.** Generators were read within the transform.

**Fix.** The code that watched `train` is deleted.

**Test.** The scenario of this name, with the finder's fault and control.
