# `survive` keeps a wrong start if a rank counts the step ahead of the check

**How it shows.** A step changes `State` before its first `forward`, and needs no communication from there to its count, as a local step of the bare model does. After a failure, one rank repeats and counts it
while the rank that checks the start has not come to that `forward`. If that rank is then lost too, a wrong start silently stays: in the test, a scheduler's step in a generator of batches is lost.
With one kill the loop is exact. At 962aafe, which takes nothing back, it is exact with both.

**Found by** the author of [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md), whose fix leaves this case as it was. [A reviewer](review-takeover.md) reproduced it.

**Cause.** A rank drops the starts that it was given as it counts a step (`Replay.note_count`). It cannot know whether the check has been made.

**Open.** The count would have to wait for the giver's verdict, or the starts be kept until that has come. The giver's first `forward` is no place at which all ranks communicate alike, so either needs a new message. That was not built.

**To avoid it,** all-reduce the gradients in every counted step, as DistributedDataParallel does, or change `State` only after the step's first `forward`.

**Test.** `tests/bugs/survive_counts_ahead_of_check`. Its first case is the control.
