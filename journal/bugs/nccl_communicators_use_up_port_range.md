# NCCL's communicators used up a range of ports of the documented size

**Found by** a model that tested 869f71c4.

**How it showed.** In a range of ten ports, a rank's eleventh communicator failed, and the error advised five ports for each rank.

**Cause.** Each communicator has its own endpoint, so that its lost message halts no other. The manual and the error did not count those.

**Fix.** Both now do. The number of ports that are needed is unchanged, and there is no new test.
