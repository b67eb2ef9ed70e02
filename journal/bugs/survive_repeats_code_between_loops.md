# `survive` runs guarded code between two loops again if `State` notes the time

**How it shows.** `train` has two loops, and between them code that a flag in `State` guards. It also notes the time in `State`: at its start, between the loops, or in each round.
After one kill in the second loop's first step, the guarded code runs a second time, so what it does outside `State`, such as to append to a file, is done twice. The weights are exact, and the log warns needlessly that the step may not be.
With the note at the start, 962aafe2 runs it once; the parent of fc77acd7 runs it twice.

**Found by** a reviewer, from the lead of another.

**Cause.** The right start fails its check for the time alone. So the end of the first loop is tried, where the flag is not yet set. That is no nearer, and the third call is right.

**An attempt that failed.** With a doubtful top, only the parts in which the starts differ were checked. That mended a note at the start of `train`, but not one in each round, and it weakened the check of every loop that notes its position.

**To avoid it,** keep the time out of `State`.

**Test.** The scenario `survive_repeats_code_between_loops`, an expected failure.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
