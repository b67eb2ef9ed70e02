# With TorchScript, a recovery changed the weights

**How it showed.** A model with a scripted layer ended with other last bits after one killed rank.

**Found by** [a reviewer](review-leaving.md), and reproduced by [another](review-training.md).

**Cause.** TorchScript optimizes a graph after its first calls, and the gradients then round differently. A replacement made those first calls amid the training.

**Fix.** `train` runs with that optimizer off. A loop that prefers speed can turn it on again, with `torch.jit.optimized_execution(True)`.

**Test.** `tests/bugs/survive_changes_torchscript_weights`.

**Cost.** A step of ten scripted layers of width 8 took 0.82 ms and not 0.53. At width 64 it took 1.9 ms either way. The last bits of a run without faults can differ from what they were.

**Not covered.** The setting holds only for the thread that calls `survive`.
