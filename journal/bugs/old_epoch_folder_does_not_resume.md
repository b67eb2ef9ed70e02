# An earlier folder at an epoch's end did not resume

**Found by** a model that tested the upgrade from c69290e7. Every finished run of that release's loop over epochs was refused with "0 samples left", and one that committed only between epochs for want of a position.

**Cause.** That loop committed after an epoch's last batch, and before `schedule.step()`. The new loop has that code within a round.

**Fix.** The loop makes one more round, and goes back to the commit at the moment when the program tests `batch.ends_epoch`. So only the code from there on counts. A loop that tests it twice, or changes parameters after it, is refused.
Going on with the next epoch was rejected, since it leaves that code out, and so was stepping the schedulers, since it guesses what the code is.

**Test.** The scenario of this name.
