# A checkpoint split an array that had a name and was in another value too

**How it showed.** A program saved `weights=w, optimizer=Optimizer([w])`. After one kill and a `restore` the optimizer updated a copy, and the weights stood still.

**Found by** a tester of the clients.

**Cause.** An array or `bytearray` with a name of its own travels in a buffer of its own. The writer of the other values did not know that, and wrote it a second time.

**Fix.** The writer puts the buffer's names and description in its place, and so does the pickler. `restore` makes one object of each buffer, which is the given one if there is one.

**Tests.** The scenario `python_checkpoint_splits_shared_arrays`, and `test_so_does_a_buffer_that_is_saved_under_a_name` in `tests/bindings/python/values.py`.

**Cost.** Plain data has one more kind of node. With `allow_pickle` and any named array, pickling calls Python once for each object: in one run, saving a list of five million floats took 1.5 s and not 0.3, and restoring it 0.7 s and not 0.3. Different views of one array still come back as separate arrays.
