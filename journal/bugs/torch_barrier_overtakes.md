# What happened

After `dist.barrier()`, the outputs of earlier calls with `async_op=True` were not yet written. gloo's barrier waits for them.

**Cause.** A barrier overtakes larger calls, and a copied output was written back only by a wait for its own `Work`.

**Fix.** A group keeps its unfinished collectives. A barrier ends those that were started before it, and fails if one of them does.

**Test.** `test_a_barrier_ends_the_earlier_collectives` in `tests/bindings/torch/calls.py`. **Cost.** None.
