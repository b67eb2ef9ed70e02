# A second default group ignored its ranks

Found by an independent test of c69290e7, made by a model. With the ranks reversed, `broadcast` from rank 0 gave rank 2's tensor.

**Cause.** It reused the launcher's job unchecked.

**Fix.** All ranks refuse it, at the cost of one reduction.

**Test.** The scenario of this name, with the finder's fault and control.
