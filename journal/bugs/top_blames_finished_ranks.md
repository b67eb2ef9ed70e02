# `sennit top` names a machine whose ranks have finished

**Found by** a model that tested the fixes of the tools in ed51787c. In a farm, it called a machine the slowest 25 s after its ranks had exited with 0.

**Cause.** Ranks that have exited stay among the contacts, a silent rank counts as busy, and a receive from any peer makes every busy rank count.

**Fix.** None has been tried.

**Test.** The expected failure `top_blames_finished_ranks`.
