# After a failure, a new head was never reduced

**Found by** a model that tested the fixes of `survive`. A loop replaced a layer or its model, and wrapped it again. After one kill the ranks' models drifted apart, with no error.

**Cause.** The wrapper was set up again between two loads of the commit, and each load made the new parameters anew. It was also looked up by a parameter that had been replaced.

**Fix.** The commit is loaded once, and the tensors' values are kept while the wrapper is set up. Wrappers are looked up by their models' parameters after that load.

**Test.** The scenario of this name.
