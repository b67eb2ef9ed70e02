# `survive` took back a change of mode that a new call of `train` did not make again

**How it showed.** A generator of batches froze batch normalization with `eval()` at the end of an epoch. After one kill in the next step the layer was silently in training mode again. At 962aafe the loop was exact.

**Found by** a tester of `survive`.

**Cause.** A snapshot puts back the modes and which parameters learn, but [the check of a start](survive_loses_guarded_changes.md) did not compare them. The two starts seemed alike.

**Fix.** The check compares them too. It does not if the failure came before the step's first `forward`, since the modes may then be those of a validation, which must not stay.

**Tests.** The scenario `survive_check_ignores_modes`, and `test_the_mode_of_a_validation_is_not_kept` in `tests/bindings/torch/loops.py`.

**Cost.** A recovery in a step that has called `train()` after a validation sends the state twice.
