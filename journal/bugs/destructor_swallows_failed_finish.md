# `~Job` and `sennit_leave` ignored a failed `finish`

**Found by** reading the code, after [the same bug in Python](python_with_swallows_failed_finish.md). The survivors of a rank that had died in its last computation exited with 0.

**Cause.** Neither can report an error.

**Fix.** They log the failure, and an exit handler turns status 0 into 1. A program that was given a peer's failure in this epoch keeps its own status.

**Test.** The scenario `destructor_swallows_failed_finish`.

**Cost.** Code after the destructor still runs.
