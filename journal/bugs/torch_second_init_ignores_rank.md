# A second default group ignored its ranks

Found by an independent test of c69290e7, made by a model.

**Cause.** It reused the launcher's job unchecked.

**Fix.** All ranks refuse it, at the cost of one reduction.

**Test.** Its check passed once. The project has no test of its own for it yet.
