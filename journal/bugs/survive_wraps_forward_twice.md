# A `forward` that `train` wraps was wrapped again at each failure

**Found by** an independent test of a86206d6, made by a model. Survivors applied the wrapper twice and the replacement once, with no error.

**Cause.** No commit holds a method, and a failure took back only the hooks of `train`.

**Fix.** It also gives modules and optimizers the methods that they had before `train`. As with a hook, it is an error if a later call does not set a module's method again.

**Tests.** The scenario of this name. `survive_keeps_old_functions` has the error.
