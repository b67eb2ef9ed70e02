# A sparse sum with `async_op=True` blocked

Found by an independent test of c69290e7, made by a model. Two ranks waited for each other until the group's timeout.

**Cause.** The call waited for the ranks' numbers of entries, so that its gathers would start in the program's order.

**Fix.** The gathers have a group of their own, and the completer's thread starts them.

**Test.** The scenario of this name.
