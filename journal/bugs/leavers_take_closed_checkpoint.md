# Leavers took a checkpoint that was closed, or not yet restored

**Found by** an independent test of 9eaccee6, made by a model.

**How it showed.** Two of three machines left on notice with status 0, and no fault. The next job got `data_lost` for a checkpoint that had been closed, and found nothing saved for one that had not been restored.

**Cause.** `resize` flushed the open checkpoints, and then counted the team's whole folder as safe.

**Fix.** A leaver goes by the folders on its disk, whatever has been flushed. See [the rule](../leavers-evidence.md).

**Test.** The scenario of this name.
