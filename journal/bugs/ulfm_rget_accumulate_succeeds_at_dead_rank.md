# Under ULFM, `MPI_Rget_accumulate` succeeded at a dead rank

**Found by** a model that tested 0884e05c.

**How it showed.** The call and its wait succeeded with 0, where the target had 77. c69290e7 does so too.

**Cause.** Its request drops the error, and [the first fix](ulfm_window_calls_succeed_at_dead_rank.md) checked only the calls that synchronize.

**Fix.** The call is checked too. That was tried for one element; with a strided type, a later part of the fetch may still fail unreported until the flush or unlock.

**Test.** The case `request` of `ulfm_window_calls_succeed_at_dead_rank`.
