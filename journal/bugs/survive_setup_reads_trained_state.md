# After a failure, the code before the loop reads the trained state

**Found by** a model that tested the fixes of `survive`. Before its loop, `train` read the optimizer's rate as the base of a schedule, or copied the model as a frozen reference. One kill gave other weights with no error, although no round changed those variables.

**Cause.** `Commits.go_back` gives a resumed `train` the first call's generators, but the last commit's model and optimizer.

**Fix.** None has been tried. The finder proposes giving `train` the first state until its loop begins, which would also end [survive_wraps_model_as_frozen_at_commit](survive_wraps_model_as_frozen_at_commit.md).

**Test.** The expected failure `survive_setup_reads_trained_state`. In its control, the rate and the copy are taken before `survive`.
