# A child of `_Fork` or of a raw `clone` could send in its parent's name

**Found by** a model's reading of the code (K33). Such a child's sends would repeat the cipher's nonces.

**Cause.** The library learnt of a fork only through `pthread_atfork`, which those calls bypass.

**Fix.** The number by which an object knows its process lies in a page with `MADV_WIPEONFORK`. Every child reads 0 there, and draws a new number when it makes its first object. The handler still clears it, for kernels before 4.14.

**Test.** `Fork.AChildThatHasRunNoHandlersIsRefusedToo`.

**Cost.** One page. Such a child still holds its parent's sockets until it calls `exec` or exits.
