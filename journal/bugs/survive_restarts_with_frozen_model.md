# `survive` calls `train` with a model that the step had frozen, and the job dies

**How it showed.** A GAN calls `critic.requires_grad_(False)` before its step's first `forward`, and thaws it later in the step. `train` also counts its calls in `State`, or notes when it began.
After one kill in any step, every rank ends with `RuntimeError: DistributedDataParallel is not needed when a module doesn't have any parameter that requires a gradient`. Before that fix the loop is exact.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** Since [survive_check_ignores_modes](survive_check_ignores_modes.md), a recovery had two starts if only the modes differed. The top was right, but failed its check for the count, which no start brings back.
The second start had the critic frozen, and `train` made its DistributedDataParallel from that.

**Fix.** If the starts differ only in modes, only those are checked. It costs nothing.

**Test.** The scenario `survive_restarts_with_frozen_model`.
