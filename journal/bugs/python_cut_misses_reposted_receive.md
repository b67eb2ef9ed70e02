# The loss of a message came late or never, if two receives were given up around it

**How it showed.** Three receives had matched a large message and two small ones. The third was closed, the sender was killed while the large one landed, and the first was closed.
The second was given its small message, and the loss was told only afterwards. With a fourth receive posted, it could go untold. No confirmed message was lost or repeated.

**Found by** [a reviewer](review-python-values-2.md), in random runs. It is a rest of [python_given_up_receive_hides_cut](python_given_up_receive_hides_cut.md): at 962aafe2 the loss was never told.

**Cause.** Both went back in one pass. For the third, the others were posted again, and matched at once. Their completions had not been read when the cut's turn came, so no receive seemed to have a later message.

**Fix.** Before a cut goes back, the affected receives that seem to be posted are withdrawn. That fails for one that has matched, and the cut then waits for its completion.

**Tests.** The scenario `python_cut_misses_reposted_receive`, and a case in `tests/bindings/python/cut_messages.py`. Both failed before the fix.

**Cost.** Giving up a receive that was cut off now also waits while a message lands for an overlapping one, as giving up one with a message does.
