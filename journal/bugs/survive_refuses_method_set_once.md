# A method that `train` sets only once ends the survivors of a failure

**Found by** the model that fixed [survive_gives_method_back_too_late](survive_gives_method_back_too_late.md), as the cost of that fix. a86206d6 was exact for most such programs.

**Cause.** A failure takes back the methods that `train` has set, and a variable outside `State` keeps the next call from setting them again. Each survivor then raises a `RuntimeError` that names the method. What is in the folder stays, but commits that are only in memory are lost with the survivors.

**Why it stayed open at first.** Keeping the method and giving it back [have both given wrong weights](../methods-of-train.md). The refusal cannot come before a failure, since the first call is the same as that of a program that sets the method in each.

**Fix.** On [the one path](../one-path.md) it is a rule that shows on the first run: methods are set before `survive`.

**Test.** `survive_drops_one_of_two_wrappers`.
