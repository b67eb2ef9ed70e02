# Leavers took a save that was begun before `should_resize`

**Found by** an independent test of c69290e7, made by a model. The ranks that stayed got `data_lost`.

**Cause:** `end_save` keeps the placement of `begin_save`.

**Fix:** A leaver hands its copies to ranks that stay: see [the design](../handing-over.md).

**Test:** the scenario `leaving_destroys_second_checkpoint/overlapped`.

**Cost:** The copies travel once more.
