# A newer `sennit run` ignored `--restart` for ranks of c69290e7

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** A new flag had been put at the front of the rank's record, where the older library writes its incarnation.

**Fix.** The old fields are back in their places, and flags lie at the end. But the two builds now also differ in their wire version, so `join` refuses that mixture and says why.

**Test.** The scenario `new_launcher_never_restarts_old_ranks`.

**Cost.** None.
