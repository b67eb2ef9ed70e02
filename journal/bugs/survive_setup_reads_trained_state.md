# After a failure, the code before the loop reads the trained state

**Found by** a model that tested the fixes of `survive`. Before its loop, `train` read the optimizer's rate as the base of a schedule, or copied the model as a frozen reference. One kill gave other weights with no error, although no round changed those variables.

**Cause.** `Commits.go_back` gave a resumed `train` the first call's generators, but the last commit's model and optimizer.

**Fix.** Until its loop begins, every call of `train` finds the models, optimizers and schedulers as the first call did. [before-the-loop.md](../before-the-loop.md) has the options and the cost.

**Test.** The scenario `survive_setup_reads_trained_state`. In its control, the rate and the copy are taken before `survive`.
