# After a failure, `state.batches` can repeat and drop samples

**Found by** a model that tested the fixes of `survive`. In one loop `shuffle` sorted by the samples' last losses, and in another the rounds appended to the data set. All of that was in `State`. One kill amid an epoch repeated some samples and dropped others, with no error.

**Cause.** `Dealer.rest_of_epoch` called `_order` again, which saw the state of the commit and not that of the epoch's start. The commit held neither the order nor a digest of it.

**Fix.** A commit holds what decided the order as the epoch began: the data set's length, or the indices that `shuffle` gave. Those are encoded once in each epoch, and copied by each commit. Indices that are not plain data are refused.

**Test.** The scenario `batches_reorder_amid_epoch`. In its control, the losses change only as an epoch ends.
