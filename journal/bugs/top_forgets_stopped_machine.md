# `sennit top` dropped a stopped machine for which the job still waited

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** It forgot every rank that had been silent for 48 rounds.

**Fix.** Those rounds count from when another rank last listed it or waited for it. A wait for a port that no sample lists leads to a rank of that machine which has never answered.

**Test.** `Top.NamesAStoppedMachineForAsLongAsTheJobWaitsForIt`.

**Cost.** None.
