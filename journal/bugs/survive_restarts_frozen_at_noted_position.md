# `survive` calls `train` with a frozen model if the step also notes its position

**How it showed.** A GAN notes `state.batch = index` and calls `critic.requires_grad_(False)` before its step's first `forward`. After one kill the job ends with
`RuntimeError: DistributedDataParallel is not needed when a module doesn't have any parameter that requires a gradient`. With either line alone it is exact. It is not new: 962aafe2 dies too.

**Found by** a reviewer, from the lead of another.

**Cause.** A changed position makes the top doubtful, so the snapshot from the `forward` was tried first. It had the critic frozen, and `train` died before any check.

**Fix.** In that first try, all learns that did at the top. If the loop does not freeze it again, the check fails for the modes, and the last try is the unchanged snapshot. That takes one more snapshot in such a recovery.
By reading, a loop that also notes the time still comes to that last try.

**Test.** `tests/bugs/survive_restarts_frozen_at_noted_position`.
