# State outside `State` is not taken back

Found by [a model that wrote loops as users do](../checking-survive.md). Thirty of them ended with other weights after a failure, with no error.

**Cause.** A commit holds only `State`, hooks and the global generators.

**Fix, in part.** Commits refuse the objects whose purpose is to carry something from step to step, if they change and `State` lacks them: modules, random generators, optimizers, schedulers, scalers and loaders.
That also refuses a scratch module that each round loads afresh, and a generator of Python or NumPy that each round seeds anew. Their values at the commits are those of an average or of a running generator, and putting them into `State` is right in either case.

**Why the rest cannot be seen.** Take two loops that differ only in whether `total += loss.item()` is printed or, at step 1,000, decides on the rate. Until then they make the same calls and have the same values at every commit.
So an observer must refuse both, and with them nearly every loop that logs, or neither. Taking such variables back instead is impossible for a replacement, which has other files, clocks and objects of libraries in them.
Reading the source to tell the two apart [was tried](../checking-survive.md), and missed a new kind of loop in each batch.

**It is a limit,** which the guide states. An independent study of 9eaccee6, made by a model, got the same wrong weights from a fresh process. It also repeated the last committed round after a failure, and compared the states. That caught two of three programs, and would refuse any that is not deterministic.

**Test.** `hidden_state.py Outside` has the refusals. The scenario of this name shows that what `State` holds is taken back, and nothing else.
