# A spare on another machine changed the weights

Found by an independent test of c69290e7, made by a model. Four ranks ran on two machines, and a third machine's spare replaced rank 3.

**Cause.** Reductions add along a tree of the machines, so (0 + 1) + (2 + 3) became ((0 + 1) + 2) + 3.

**Fix.** The placement is part of what one step passes to the next, so commits hold it. All of torch's groups build their trees from the committed placement, until the job changes its size. `Group::subgroup` takes the machines for that.

**Test.** The scenario of this name, which also has a smaller group with a large sum.

**Cost.** A rank that has moved talks to its former neighbours over the network, as if they shared its machine. So does a later job of the same size that is placed otherwise. That was not measured. A tree by rank alone would have needed no state, but would have cost every job its locality.
