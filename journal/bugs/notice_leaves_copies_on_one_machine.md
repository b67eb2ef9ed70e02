# A save under notice did not outlive one machine

**Found by** an independent test of c69290e7, made by a model. The only machine without notice failed, and `restore` gave `data_lost`.

**Cause:** Copies went only to ranks that stay.

**Fix:** Leavers get copies too if too few machines stay.

**Test:** the scenario `notice_leaves_copies_on_one_machine`.

**Cost:** None was measured.
