# `survive` took a `continue` for the start of a step

**How it showed.** A `while` loop accumulated gradients, and said `if state.batch % 2: continue` before the optimizer's step. One kill after a step's first batch silently lost the gradients so far. It was so at 962aafe too.

**Found by** a tester of `survive`.

**Cause.** Python compiles a `while` loop's test twice. The end of a round jumps to the body, and `continue` to the test before it, which passed for the top of an outer loop.

**Fix.** That of [survive_drops_carried_gradients](survive_drops_carried_gradients.md): the step goes back to the round that began its gradients.

**Test.** `tests/bugs/survive_takes_continue_for_top`.

**Cost.** Such a loop holds one more copy of the state.
