# Two notices in a row lost the checkpoint

**Found by** an independent test of c69290e7, made by a model. The later ranks waited in `recover` until they were killed.

**Cause:** Nothing moved copies between two epochs.

**Fix:** A leaver hands its copies to ranks that stay: see [the design](../handing-over.md).

**Test:** the scenario `notice_in_endless_wait_loses_state`.

**Cost:** Their places must be filled too before the job goes on.
