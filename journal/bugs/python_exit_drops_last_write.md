# Python's exit dropped a checkpoint's last write

A scenario found it by chance. A job saved, called `finish` and ended without `with` or `close`, and the next job did not get that version.

**Cause.** The interpreter's exit ended the job before the checkpoint, whose writer needs the job's collectives.

**Fix.** A checkpoint with a folder is closed first at the exit too, unless an exception has caused that.

**Test.** The scenario `last_write_outlasts_finish`.

**Cost.** Such an exit waits for the disk, as it does in C++.
