# `survive` missed updates through `.data`, and took a mask for an update

**How it showed.** A step updated the weights through `.data`, and then met a failure. It was repeated, and the weights silently differed from those of a run without faults.
The opposite happened to a layer that masks its weights in `forward`. With accumulated gradients, a failure ended the job with the error that a step had already changed the weights. That job had survived before
[survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed.

**Found by** the author of that fix, and the second by [a reviewer](review-leaving.md).

**Cause.** A parameter's version counts writes, whether or not they change it, and misses those through `.data`.

**Fix.** When a parameter gets its first gradient of a step, the bits of the part that the gradient covers are added up. After a failure that sum is compared. Versions still serve for the other parameters,
and now for the optimizers' own tensors, which change even at a learning rate of zero.

**Test.** The scenario `survive_misjudges_changed_weights`.

**Cost.** Each step reads the trained weights once more. For a network of 40 tiny tensors, all of `survive`'s hooks together make a step take 2.0 ms and not 1.3. With 25 million weights two runs on a busy machine gave 8% less and 7% more.

**Rejected.** torch 1.13 has no hooks for optimizers, and they would miss a loop that updates the weights itself.

**Since then** [a snapshot of the whole state](survive_repeats_early_changes.md) has taken the place of this fix.
