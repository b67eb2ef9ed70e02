# Under `timeout`, `sennit run` killed its ranks without their 2 s

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** `timeout` signals its child and then its group, and a second signal meant SIGKILL.

**Fix.** Only the deadline leads to SIGKILL.

**Test.** The scenario `timeout_kills_ranks_at_once`.

**Cost.** A second Ctrl-C no longer shortens the 2 s.
