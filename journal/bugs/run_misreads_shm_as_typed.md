# `sennit run --providers SHM` made every rank wait out `join`

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** The launcher compared the text with "shm", while the ranks parsed it.

**Fix.** Both parse it with the same functions.

**Test.** The scenario `run_misreads_shm_as_typed`.

**Cost.** None.
