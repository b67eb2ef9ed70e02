# `survive` keeps a wrong start if the rank that checks it is lost

**How it shows.** A step changes `State` before its first `forward`, and fails. The rank that then gives its state to the others is lost too, before its new call of `train` has come to that `forward`.
If the first start was the wrong one, a scheduler's step in a generator of batches is silently lost, or a count is made twice. The former was exact before [survive_repeats_early_changes](survive_repeats_early_changes.md) was fixed.

**Found by** the author of [the check](survive_loses_guarded_changes.md). [A reviewer](review-replay.md) showed that it is a regression.

**Cause.** Only the giver keeps its two snapshots. The others take its state for right.

**Open.** Every survivor would have to keep its own snapshots until a step is counted, and the next giver would have to begin anew from those. That was not built: it changes how the giver is chosen, and there was no time to try it.

**To avoid it,** change `State` only after the step's first `forward`, as [the documented loop](../../docs/pytorch.md#a-loop-over-epochs) does.

**Test.** `tests/bugs/survive_skips_check_of_lost_rank`.
