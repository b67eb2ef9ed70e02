# What happened

After a recovery the weights differed from those of a run without faults, with unused parameters or with `gradient_as_bucket_view`.

**Cause.** `survive` set all gradients to `None`. An optimizer skips such a parameter, but applies momentum to one with zeros. And DistributedDataParallel divides a gradient that is a view of its bucket,
but multiplies a new one by the reciprocal, which differs in the last bit for three ranks.

**Fix.** Whether a parameter has a gradient is part of the state. A hook notes which parameters have none as a step's `backward` begins, so that those go back to `None` and the others to zeros. Without that, a failure
in the first step, or in a loop that clears to `None` at its end, would still change the last bits. Parameters inside a holder with its own `load_state_dict` were not cleared at all, and now are.

**Failed attempt.** Each parameter's hook noted only that parameter. Random kills showed that this misses one which only other ranks have used.

**Test.** `Torch.AFailureLeavesNoTraceInTheWeights`, with four loops. **Cost.** One call of a Python hook for each parameter in each `backward`.
