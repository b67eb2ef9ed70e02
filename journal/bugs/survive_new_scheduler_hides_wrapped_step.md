# A scheduler that `train` makes hid the wrapped `step` under it

**Found by** an independent test, made by a model. 0b264fd0 had caused it. `train` wrapped `optimizer.step` once in each process, and made a scheduler in each call. After one kill the ranks trained apart, with no error.

**Cause.** A scheduler's wrapper passed for the class's method, whatever it wrapped. So the program's `step` was taken back and never missed.

**Fix.** The one function that says what replaces a method looks through that wrapper. So [the missing method is refused](../methods-of-train.md).

**Test.** The scenario of this name.
