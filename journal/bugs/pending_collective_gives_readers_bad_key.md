# A rank that returned 1 with a collective pending gave its readers `bad_key`

**Found by** a model that tested 0dc8eaa5. The readers exited, and the job lost its checkpoint.

**Cause.** `~Request` marked only its own wait as a destructor's. The waits of a collective within it made the program seem to go on.

**Fix.** No wait within that destructor counts, however deep. `ProgramWatch::InDestructor` replaces the flag.

**Test.** The scenario `pending_collective_gives_readers_bad_key`.
