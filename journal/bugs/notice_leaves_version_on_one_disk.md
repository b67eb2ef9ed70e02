# A save under notice left parts on one disk

**Found by** an independent test of c69290e7, made by a model. The next job lacked one disk of three, and got `data_lost`.

**Cause:** Copies went only to ranks that stay.

**Fix:** Leavers get copies too if too few machines stay.

**Test:** the scenario `notice_leaves_version_on_one_disk`.

**Cost:** None was measured.
