# `survive`'s hooks broke loops that met no fault

**How it showed.** `torch.jit.trace` of a model in training mode, within `train`, raised `TracingCheckError`. An optimizer that ran under `torch.inference_mode` made the second step raise. Both had worked before
[survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed.

**Found by** [a reviewer](review-training.md).

**Cause.** The trace recorded the copying of the buffers, and its check, which traces again, did not. And the optimizer's moments were inference tensors, which have no version to read.

**Fix.** A call that is being traced begins no step. Inference tensors are left out of the versions; the weights' checksums still show an update.

**Test.** The scenario `survive_fails_without_fault`.

**Cost.** What a trace itself does to buffers, before a step's first `forward`, is [not put back](survive_repeats_early_changes.md).
