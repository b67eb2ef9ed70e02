# A method that each round sets before its use is refused

**Found by** the model that fixed [survive_keeps_old_functions](survive_keeps_old_functions.md), as the cost of that fix.

**Cause.** At a commit, a `forward` that the next round will set again looks like one that it relies on, and no commit can hold a function.

**Why it stayed open at first.** The commit could pass, and a restore could leave a method that raises an error if it is called. That would move the refusal of a wrong loop from its first commit to its first failure, where it costs the training. So it was not built.

**Fix.** It is a rule that shows on the first run: a round puts back the methods that it sets.

**Test.** The scenario of this name has the refusal, and the loop that is exact.
