# A method that each round sets before its use is refused

**Found by** the model that fixed [survive_keeps_old_functions](survive_keeps_old_functions.md), as the cost of that fix.

**Cause.** At a commit, a `forward` that the next round will set again looks like one that it relies on, and no commit can hold a function.

**Why it is open.** The commit could pass, and a restore could leave a method that raises an error if it is called. That would move the refusal of a wrong loop from its first commit to its first failure, where it costs the training. So it was not built.

**Test.** The scenario of this name is expected to fail.
