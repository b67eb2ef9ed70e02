# `survive` took a call of the model before the loop for the step's first `forward`

**How it showed.** `train` called the model once before its loop, with gradients on, to print a shape. The loop stepped its scheduler before the `forward`. After one kill the scheduler had silently stepped twice. It was so at 962aafe too.

**Found by** a tester of `survive`.

**Cause.** [The check of a start](survive_loses_guarded_changes.md) was made at that call. The right start had not come to the loop's changes by then, and the wrong one was the goal itself.

**Fix.** A step notes the functions and lines that led to its first `forward`, and the check waits for a `forward` from there. If a `backward`, a count or the end of `train` comes first, the state at the first `forward` is checked, as before.

**Test.** The scenario `survive_checks_at_trial_forward`.

**Cost.** Each step walks its stack once more.
