# Each failure tripled the commit

Found by an independent test of c69290e7, made by a model. With a model of 1 MiB, five failures made a survivor grow by 627 MiB.

**Cause.** Every inventory held every wrapper.

**Fix.** Only the one with its parameters does.

**Test.** The scenario of this name, with the finder's fault and control.
