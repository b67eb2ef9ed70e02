# `refresh` and `recover` failed for good once a rank had another's former port

**Found by** an independent test of a86206d6, made by a model, in 3 of 4 jobs whose machine restarted twice in a range of 100 ports.

**Cause.** Restarts were taken in one by one, and an address that is still listed for one rank cannot be given to another.

**Fix.** `AddressVectorState::ranks_restarted` takes in the server's whole answer. A rank whose address is wanted first gives it up, so cycles work too.

**Test.** The scenario of this name. On four cores, neither it nor the original check met the fault without the fix, so no test has shown that the fix works. A test that restarted a rank until it drew the port could not be set up steadily.
