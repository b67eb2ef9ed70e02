# Some calls wait for as long as a disk stalls

**Found by** the model that fixed [stalled_disk_blocks_restore_from_memory](stalled_disk_blocks_restore_from_memory.md).

**Why it stays.** `flush`, a checkpoint's end and a job's first restore have no right answer without the disk. The first save must refuse a folder with a version that the job has not met, so it needs the disk too.
A time limit there was weighed, and not built: a job that saves once during a long stall, and then ends, would lose the version that it now writes.

A surviving rank's `join` reads the records of earlier processes in `/var/tmp`, which prove their exits. It could do that on another thread. That has not been tried.

**Tests.** The scenarios of this name and `stalled_var_tmp_blocks_join`, which are expected to fail.
