# `revoke` hangs if its caller holds a lock that a running reduction needs

**Found by** the author of [the fix that made `revoke` wait](revoke_returns_amid_reduction.md).

**Why no fix is possible.** Once `revoke` returns, the program may free what its calls used. The reduction is the program's own code, which has begun and cannot be stopped. When it gets the lock, it goes on to use its operands and whatever it has captured.
So `revoke` either waits, or lets it touch freed memory. Giving it copies of the operands would not cover what it has captured, which here includes the lock.

**Test.** The scenario of this name is an expected failure.
