# A rank that was a `multiprocessing` child failed the others' last collective

**Found by** an independent test of c69290e7, made by a model. With 20% loss, some ranks got `PeerFailed` in place of their sum.

**Cause.** A forked child runs no `atexit` handlers, so its last packets were never sent again.

**Fix.** A finalizer of `multiprocessing` closes every endpoint of such a child, after its other threads have ended.

**Test.** The scenario `python_multiprocessing_exit_fails_others`.

**Cost.** None.
