# `survive` takes back an epoch's last batches although their gradients were used

**How it showed.** A GAN's critic learns from every batch, and its generator from every second, which counts as a step. The loop derives its position from `state.step`, and an epoch has an odd number of batches.
One kill in an epoch's first step silently loses the critic's last update and the scheduler's step of the epoch before. Before that fix that is exact, though a kill in the leftover batch itself is not.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** For a round of the present step, [the fix for carried gradients](survive_drops_carried_gradients.md) asked only whether any gradient was not zero. The generator's always are, from its last update.

**Fix.** Any round's gradients count as used once a parameter has changed.

**Cost.** The parameters are compared after each round that is not counted. By reading, a loop that changes one parameter in a leftover batch and carries the gradients of others over loses those, as before that fix.

**Test.** `tests/bugs/survive_takes_back_used_batches`.
