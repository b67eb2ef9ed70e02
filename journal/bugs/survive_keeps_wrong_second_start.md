# A rank that took the check of a start over kept the wrong one

**How it showed.** A loop noted its position and the time in one dictionary. After a kill the first start was right, but missed the time, so the second was tried. If the checking rank was lost just then, a batch was trained twice.
That was a regression of [survive_rejects_right_start](survive_rejects_right_start.md).

**Found by** a tester of `survive`.

**Cause.** Both starts missed the one attribute, and after a takeover a tie goes to the second.

**Fix.** [Each named part has its own digest](survive_check_blind_within_attribute.md), so the wrong start is plainly worse. A position and a time in one list would still tie, and the log then warns.

**Test.** The scenario `survive_keeps_wrong_second_start`.

**Cost.** None beyond that fix's.
