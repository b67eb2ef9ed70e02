# A callback that waited for a later future hung

Found by an independent test of c69290e7, made by a model. Both sums had ended, and not even the timeout ended the wait.

**Cause.** One thread ran the callbacks, and also ended the operations and timed them out.

**Fix.** Callbacks have a thread of their own. Those behind one that has not returned by the completer's next look get a further thread.

**Test.** The scenario of this name.

**Cost.** Each future passes through one more thread, which was not measured. Callbacks may overlap behind a slow one, as gloo's always may.
