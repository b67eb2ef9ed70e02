# `sennit top` names a machine whose ranks have finished

**Found by** a model that tested the fixes of the tools in ed51787c. In a farm, it called a machine the slowest 25 s after its ranks had exited with 0.

**Cause.** Ranks that have exited stay among the contacts, a silent rank counts as busy, and a receive from any peer makes every busy rank count.

**Fix.** The command calls silent ranks directly. One whose call bounces is blamed only by those who name it. A stopped worker must still count, so silence alone could not decide. Where a firewall drops the bounces, nothing tells the two apart.

**Test.** The scenario `top_blames_finished_ranks`.
