# `sennit run` gave a later failure's status in place of an abort's

**Found by** a model that tested [the fix for bystanders](run_reports_bystanders_status.md), which had caused it. No release had it.

**Cause.** A rank without the mark of leaving counted as one that had been told of a failure. But `abort` and `_exit` leave no mark either.

**Fix.** The record says whether the program was told, from the moment at which it is.

**Test.** The scenario of this name.
