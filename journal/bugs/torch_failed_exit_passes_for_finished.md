# A rank that ended by `sys.exit(1)` counted as finished

Found by a model's review. A `recv` from any rank then waited for its timeout.

**Cause.** Python shows its exit handlers no status.

**Fix.** The C library's `on_exit` gets it, after Python has ended. If it is not 0, a new endpoint sets a flag in every rank that is not known to have finished. Wrapping `sys.exit` would have missed `raise SystemExit`.

**Test.** The scenario of this name.

**Cost.** Such an exit takes up to a second longer.
