# A forged reference to a checkpoint's buffer took any amount of memory

**How it showed.** A holder of the key saved a value of a few dozen bytes, and `restore` took 1.3 GB for it. It could have been any amount. No release had this.

**Found by** [a reviewer](review-python-values.md) of [python_checkpoint_splits_shared_arrays](python_checkpoint_splits_shared_arrays.md), whose fix caused it.

**Cause.** The description in a reference was unpacked whatever its type, and a `range` can have any length. Its names were a list, which many references could share, and each read all of them.

**Fix.** Both must be tuples. Those are never shared, so their length is paid for in bytes.

**Test.** The scenario `python_forged_buffer_exhausts_memory`.

**Cost.** None.
