# `sennit top` named a machine for which nobody waited

**Found by** a review of the known issues, made by a model. It showed as the title says.

**Cause.** A rank outside the library always got its own share of the blame.

**Fix.** It gets that only if a waiting rank names it, or may be waiting for anybody. A sample now says the latter, so the fixture of `Top.ARingInWhichNothingTravelsGetsNoBlame` sets it for the receive from any source that it stands for.

**Test.** The scenario of this name, and `Top.NamesNoMachineThatNobodyWaitsFor`.

**Cost.** None. A program that keeps a receive from any peer posted, as MPIs do, gains nothing.
