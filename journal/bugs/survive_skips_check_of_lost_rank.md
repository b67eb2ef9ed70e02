# `survive` kept a wrong start if the rank that checked it was lost

**How it showed.** A step changed `State` before its first `forward`, and failed. The rank that then gave its state to the others was lost too, before its new call of `train` had come to that `forward`.
If the first start was the wrong one, a scheduler's step in a generator of batches was silently lost, or a count was made twice. The former had been exact before [survive_repeats_early_changes](survive_repeats_early_changes.md) was fixed.

**Found by** the author of [the check](survive_loses_guarded_changes.md). [A reviewer](review-replay.md) showed that it is a regression.

**Cause.** Only the giver had the two starts. The others took its state for right. Their own snapshots would not have been enough, since a replacement has none.

**Fix.** While its check is open, the giver also sends the other start, and the digests that it checks against. Every rank keeps both starts until the check has passed.
If such a rank becomes the giver, it goes back to what it was given, and makes the check itself. A rank gives up its own check only once the giver's state has arrived.

A rank that counts a step without any communication, and so ahead of the check, [still took its start for right](survive_counts_ahead_of_check.md), which is fixed.
The fix caused [survive_rejects_right_start](survive_rejects_right_start.md), which is fixed.

**Test.** The scenario `survive_skips_check_of_lost_rank`. Its first two cases fail without the fix. Besides, 18 jobs of three ranks were exact with up to four kills around one step: as the state was sent, as `train` began,
and before and after the `forward`.

**Cost.** Each recovery makes one more small broadcast. If the step had changed `State` before its `forward`, the state is sent twice, and the other ranks hold two more copies until that step is counted. A run without faults has no more to do in a step.
