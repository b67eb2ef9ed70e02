# A list that `train` appends to the state before its loop is detached after a failure

**Found by** an independent test of a86206d6, made by a model. After `state.runs.append(history := [])` the rounds appended to `history`. After one kill `state.runs[0]` grew no more, with no error.

**Cause.** A later call [finds the commit's values](../before-the-loop.md), so its list lands at `runs[1]`. The commit has the first call's at `runs[0]`, and objects are adopted by their paths.

**Why it stayed open at first.** Pairing the two calls' new objects by their order would be a guess, since a later call may make others than the first. Refusing whatever is appended before the loop would end jobs that only log their starts. Neither was built.
Pairing would also break a program that is exact today. After `state.runs.append([])`, the names `state.runs[0]` and `state.runs[-1]` are one list in the first call, and two in a later one. The commit's list can be restored into only one of them, and a program that names `state.runs[0]` needs it where it is now.

**Fix.** On [the one path](../one-path.md), every call finds the first list, so its new object lies where the commit has it.

**Test.** The scenario of this name.
