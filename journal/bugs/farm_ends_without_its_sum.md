# The farm ended with no shots, or never, if its keeper failed near the end

**Found by** an independent test of c69290e7, made by a model. It printed "0 of 9 shots were added".

**Cause.** Teams entered `finish` while the only sum was still the keeper's, and another team's loss does not interrupt that.

**Fix.** The keeper gives the result out first, and then sets one more mark. A team finishes only once it has saved and published that mark too.

**Test.** The scenario `farm_ends_without_its_sum` kills the keeper at 50 moments.

**Cost.** If the keeper is lost between the two, the same result is computed and printed again.
