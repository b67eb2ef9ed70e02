# Earlier folders of ordinary loops were refused

**Found by** a model that tested the upgrade from c69290e7. One loop tested `batch.ends_epoch` twice, and another had committed between epochs without counting its steps.

**Cause.** Each test went back to the commit, so a second would have undone the code after the first. Only `step` could show that a commit lay between epochs.

**Fix.** Only the first test goes back. A commit also lies between epochs if it has no attribute that could hold another position, and `State(sample=...)` settles the other cases. At first that also overrode a folder's `batch`, and a tester saw half an epoch repeated.
A last batch with fewer samples than ranks is filled up with used ones, as the sampler did.

**Test.** The scenario of this name.
