# Iterative pruning was refused

**Found by** a model that tested the fixes of `survive`. A loop that pruned an already pruned weight was told to prune it before `survive`.

**Cause.** Commits compared the classes of the pruning hooks, which each further pruning changes.

**Fix.** They compare which tensors are masked, and by what function. The masks are buffers, and so are committed.

**Test.** The scenario of this name.
