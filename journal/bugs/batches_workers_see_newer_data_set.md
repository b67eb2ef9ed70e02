# After a failure, the workers of `state.batches` see another data set

**Found by** a model that tested the fixes of `survive`. A data set's noise grew with `state.step`, and one worker loaded it. One kill amid an epoch gave other weights, with no error.

**Cause.** Workers are forked as an epoch begins, and keep that state for all of it. After a failure `Dealer.rest_of_epoch` forked them amid the epoch.

**Fix.** Workers must give what the rank itself would load. As an epoch begins, `_reach.py` follows the references of the data set and of `collate_fn` to the objects of the state and to random generators. A worker's batch is used only while those have changed neither in the rank nor in the worker. Otherwise the rank loads the rest of the epoch itself, and warns.
Forking the workers again at each change was rejected, since a generator of the data set would then give the same numbers in every batch. Loading one sample twice and comparing was rejected too, since it misses a change to a few samples.

**Test.** The scenario `batches_workers_see_newer_data_set`. In its control, there are no workers.
