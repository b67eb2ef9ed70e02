# Two `sennit top`s made each other call every rank silent

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** A rank had one place for its sample, which bore the last asker's round.

**Fix.** It has one for each asker. Sharing samples by their age was rejected, since the chains of waits need samples of one moment. Twelve commands then still exceeded the limit on surveys, so askers are hashed onto 16 such limits.

**Test.** The scenario of this name, `many_tops_call_ranks_silent`, and `Top.TwoViewsOfOneJobAreBothWhole`.

**Cost.** Whoever has recorded the questions of many commands can get 16 times as many answered.
