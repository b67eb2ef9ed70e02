# Ranks that left on notice took a second checkpoint with them

**Found by** an independent test of c69290e7, made by a model. A mesh that was saved once gave `data_lost` after two of four ranks had left.

**Cause:** Only a save after `should_resize` moved copies off the leavers.

**Fix:** A leaver hands its copies to ranks that stay: see [the design](../handing-over.md).

**Test:** the scenario `leaving_destroys_second_checkpoint`.

**Cost:** The copies travel once more.
