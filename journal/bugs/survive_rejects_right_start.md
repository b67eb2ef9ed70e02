# A rank that took the check of a start over rejected the right one

**How it showed.** A loop counted its batch before the `forward`, and its state held something that differs between processes: a function, which is not copied, or a note of the rank.
After a failure the first start was wrong, and the second right. If the rank that had found that was lost before the step was counted, the batch was silently counted twice.
That was a regression of [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md).

**Found by** [a reviewer](review-takeover.md) of that fix.

**Cause.** The second start had to differ from the goal in only a part of the attributes in which the first did. But the goal and those attributes were the lost rank's, and on another rank more differ with any start.

**Fix.** If another rank has tried the first start, then the second is kept unless it is plainly worse: it differs in all those attributes, and in more.

**Test.** The scenario `survive_rejects_right_start`, which fails without the fix.

**Cost.** After such a second failure, two starts that are equally far from the goal are decided for the second, and no longer for the first. The log then says that the step may not be exact, as before.
That caused [survive_keeps_wrong_second_start](survive_keeps_wrong_second_start.md), and left [survive_check_blind_within_attribute](survive_check_blind_within_attribute.md). Both are fixed.
