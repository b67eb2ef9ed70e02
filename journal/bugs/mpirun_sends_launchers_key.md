# What happened

With encryption, `sennit mpirun` withheld `SENNIT_KEY`, but passed `SENNIT_JOB_KEY` on in the clear. `sennit run` sets that for what it starts, to a copy of `SENNIT_KEY` if there is one. Found by reading.

**Cause.** Every `SENNIT_` variable but one was exported.

**Fix.** Both are treated alike.

**Test.** `SennitMpirun.NeverExportsTheKeyThatSennitRunGaveAnEncryptedJob`.

**Cost.** None.
