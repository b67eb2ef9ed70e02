# After a failure, the workers of `state.batches` see another data set

**Found by** a model that tested the fixes of `survive`. A data set's noise grew with `state.step`, and one worker loaded it. One kill amid an epoch gave other weights, with no error.

**Cause.** Workers are forked as an epoch begins, and keep that state for all of it. After a failure `Dealer.rest_of_epoch` forks them amid the epoch.

**Fix.** None has been tried.

**Test.** The expected failure `batches_workers_see_newer_data_set`. In its control, there are no workers.
