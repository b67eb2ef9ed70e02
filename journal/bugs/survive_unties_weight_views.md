# A tied view stopped learning

Found by an independent test of c69290e7, made by a model. After a kill, no gradient flowed through an autoencoder's transposed weight.

**Cause.** It came back without its graph.

**Fix.** It is kept in place, and a model's later one is refused.

**Test.** The scenario of this name, with the finder's fault and control.
