# A communication hook got other buckets after a failure

Found by an independent test of c69290e7, made by a model. With a hook that scales each bucket by its largest value, one kill changed the weights.

**Cause.** A new wrapper lays them out anew after its first step.

**Fix.** With a hook they get their final layout before it. That costs overlap with `backward`.

**Test.** The scenario of this name, with the finder's fault and control.
