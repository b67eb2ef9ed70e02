# With TorchScript, a recovery changed the weights

**How it showed.** A model with a scripted layer ended with other last bits after one killed rank.

**Found by** [a reviewer](review-leaving.md), and reproduced by [another](review-training.md).

**Cause.** TorchScript optimizes a graph after its first calls, and the gradients then round differently. A replacement made those first calls amid the training.

**Fix.** `train` runs with a fusion strategy that specializes no graph. A loop that prefers speed can call `torch.jit.set_fusion_strategy` itself.
The first fix turned the whole optimizer off, and [broke `autocast`](survive_ignores_torchscript_autocast.md).

**Test.** The scenario `survive_changes_torchscript_weights`.

**Cost.** With the first fix, a step of ten scripted layers of width 8 took 0.82 ms and not 0.53. At width 64 it took 1.9 ms either way. The last bits of a run without faults can differ from what they were.

**Not covered.** A script that has run before `survive` keeps the strategy that it had then. Two such loops were exact all the same.
