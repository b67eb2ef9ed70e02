# An all-reduce gave the ranks different values under flush-to-zero or a rounding mode

**How it showed.** Every rank set flush-to-zero after `join`. An all-reduce then gave 0 on one rank and 5e-39 on the other, in 50 of 50 calls. It took no fault.
**Found by** a tester of the core.

**Cause.** The mode belongs to a thread, and timing decides whether the caller or the library's thread combines the values. Remote atomics on floats had the same fault.

**Fix.** Reductions, custom ones included, and atomics on floats run in the default mode, and then put the thread's own back.

**Tests.** The scenario `float_mode_splits_reduction` and `FloatAtomics.IgnoreTheModeOfTheThreadThatServesThem`.

**Cost.** Three calls of the C library for each segment or atomic. A custom operation that needs another mode must set it itself.
