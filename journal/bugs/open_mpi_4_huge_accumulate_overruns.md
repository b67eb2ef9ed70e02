# On Open MPI 4, an accumulate of over 2 GiB crashed its target

**Found by** a model that tested 869f71c4.

**How it showed.** A sum of 280 million longs aborted the target. One of 260 million was right.

**Cause.** We infer that `osc/pt2pt` keeps the size in an `int`. The tester saw it fail over Open MPI's TCP too.

**Fix.** The plug-in refuses the call, and says to split it.

**Test.** The scenario of this name.
