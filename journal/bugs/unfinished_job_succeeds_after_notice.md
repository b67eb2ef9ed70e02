# A job whose ranks all left on notice had the status of a finished one

**Found by** an independent study of 9eaccee6, made by a model. All ranks of the guide's loop got notice at step 20 of 100, and `sennit run` exited with 0.

**Cause.** A leaver's status was the same whether the job went on without it or had ended unfinished.

**Fix.** The members [agree on how the job has ended](../endings.md). If it is saved and unfinished, its last ranks, its spares and their launchers exit with 75.

**Test.** The scenario of this name, and the others in `endings_test.cpp`.
