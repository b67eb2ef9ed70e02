# `survive` checks its start at a warm-up's `backward`, and repeats a scheduler's step

**How it showed.** `train` runs a `forward` and a `backward` on dummy data before its loop, and clears the gradients. Each round steps the scheduler before its `forward`.
After one kill the weights silently differ. With a warm-up of only a `forward`, or a late scheduler's step, they are exact. It is not new: 962aafe2 gives the same wrong weights.

**Found by** a reviewer, from the lead of another.

**Cause.** The check was made at any `backward`, with the digests from the warm-up's `forward`. The right start had not yet stepped the scheduler there, and failed. The wrong one passed, and stepped it again.

**Fix.** After a `forward` at another place, the check waits for the right place or the count.

**Cost.** If a call's first batch has a `forward` on a line of its own, the check may be made in mid-step. In three such loops the weights stayed exact, but one logged a needless warning.

**Test.** The scenario `survive_checks_at_warm_up_backward`.
