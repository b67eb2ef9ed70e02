# `survive` kept a wrong start if a rank counted the step ahead of the check

**How it showed.** A step changes `State` before its first `forward`, and needs no communication from there to its count, as a local step of the bare model does. After a failure, one rank repeats and counts it
while the rank that checks the start has not come to that `forward`. If that rank is then lost too, a wrong start silently stays: in the test, a scheduler's step in a generator of batches is lost.
With one kill the loop is exact. At 962aafe, which takes nothing back, it is exact with both.

**Found by** the author of [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md), whose fix leaves this case as it was. [A reviewer](review-takeover.md) reproduced it.

**Cause.** A rank dropped the starts that it was given as it counted a step. It could not know whether the check had been made.

**Fix.** The giver sends every rank an empty message once its check has passed (`Verdict`), and a rank keeps the starts until that has come. Nobody waits for it, since the giver may need the others on its way to the check.
At the next recovery, a rank without the verdict stands at the step that it was given. If it becomes the giver, it goes back there and makes the check.

**Test.** The scenario `survive_counts_ahead_of_check`. Its first case is the control.

**Cost.** One message to each rank in a recovery that has two starts. Steps that were counted ahead of the verdict are repeated after a second failure, also if their start was right.
