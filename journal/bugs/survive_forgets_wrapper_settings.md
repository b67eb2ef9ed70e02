# After a failure, a wrapper lacked what the loop had set

**Found by** a model that tested the fixes of `survive`. Loops left `DistributedDataParallel` in `eval` mode, turned its reductions off, made it again with other options, or gave it a communication hook. One kill gave other weights, with no error.

**Cause.** A commit held none of that.

**Fix.** It holds the wrapper's switches, and the numbers and flags among its keyword arguments. A communication hook that a round registers or drops is refused by the next commit, which `a_late_communication_hook_is_refused` shows.

**Test.** The scenario of this name.
