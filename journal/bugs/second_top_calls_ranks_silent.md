# Two `sennit top`s made each other call every rank silent

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** A rank had one place for its sample, which bore the last asker's round.

**Fix.** It has one for each asker. Sharing samples by their age was rejected, since the chains of waits need samples of one moment.

**Test.** The scenario of this name, and `Top.TwoViewsOfOneJobAreBothWhole`.

**Cost.** None. An endpoint still serves only five commands at once.
