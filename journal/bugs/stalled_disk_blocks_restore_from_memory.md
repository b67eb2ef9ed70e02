# A stalled disk held up a restore from memory

An independent test of c69290e7, made by a model, found it. It took as long as one rank's `fsync`.

**Cause.** Ending an epoch joined the writer, and a restore listed the folder first.

**Fix.** Only the checkpoint's end waits for an abandoned writer, and only a restore that needs the disk touches it.

**Test.** The scenario of this name.

**Cost.** A stalled writer keeps its versions' memory.
