# `survive` took a `continue` for the start of a step

**How it showed.** A `while` loop accumulated gradients, and said `if state.batch % 2: continue` before the optimizer's step. One kill after a step's first batch silently lost the gradients so far. It was so at 962aafe too.

**Found by** a tester of `survive`.

**Cause.** Python compiles a `while` loop's test twice. The end of a round jumps to the body, and `continue` to the test before it, which passed for the top of an outer loop.

**Fix.** Two jumps back whose spans overlap, and do not nest, belong to one loop. The second begins no step if a round has left gradients.
Where that cannot be told, the fix of [survive_drops_carried_gradients](survive_drops_carried_gradients.md) applies. That alone was not enough for a loop that keeps its batch outside `State`:
a failure before the second `backward` applied the first batch to the buffers twice.

**Test.** The scenario `survive_takes_continue_for_top`, and `continuing_without_a_position` in `tests/bindings/torch/loops.py`.

**Cost.** None.
