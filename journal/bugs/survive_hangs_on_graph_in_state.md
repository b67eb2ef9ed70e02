# A graph or a long chain in the state cost the training

**How it showed.** A loop put a graph of 14 dictionaries that all held each other into its `State`. After a rank was killed, the job hung. With lists nested 3,000 deep, each holder of the state raised `RecursionError` in turn.
[pytorch.md](../../docs/pytorch.md) says that either becomes a stand-in.

**Found by** [a reviewer](review-python-last.md) of [survive_stands_in_for_model](survive_stands_in_for_model.md). It is a further case of [survive_loses_state_that_cannot_be_loaded](survive_loses_state_that_cannot_be_loaded.md).

**Cause.** The search for parameters was recursive, and followed every path without a repeat. The copying left a cycle to the recursion limit, where the screen caught the error and let it go on to the next path.

**Fix.** The search keeps its own stack, and enters a container in which it has found nothing only once. The copying was mended at the same time by [another fix](survive_stands_in_for_model.md), which leaves a cycle out as soon as it meets it.

**Test.** `test_neither_does_a_graph_or_a_long_chain` in `tests/bindings/torch/states.py`. Both jobs now end with the weights of a run without faults.

**Cost.** The search remembers each list and dictionary until it ends.

**Not covered,** by reading. If the nodes of such a graph hold parameters, every path to them is still followed, and the job can hang where it should raise `TypeError`. Lists that share their parts without a cycle are copied once for each path.
