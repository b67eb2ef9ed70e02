# What happened

A loop put a tree with a cycle into its optimizer's settings, or into the dictionary that held its model. After a rank was replaced, the job went on and exited with 0, with wrong weights. The log had only a warning.

**Found by** a reviewer of [the fix](survive_loses_state_that_cannot_be_loaded.md) that brought it. Before that the job ended with an error.

**Cause.** The last resort made a stand-in of the whole attribute, and counted on an error at its first use. But a loop usually has its own names for its model and optimizer, and never touches the stand-in. The replacement trained on with what it had started with.

**Fix.** An attribute that holds anything which is restored in place gets no stand-in. Saving it raises `TypeError`.

**Tests.** `tests/bugs/survive_stands_in_for_model`, and `test_nothing_stands_in_for_what_is_trained` in `tests/bindings/torch/states.py`.

**Cost.** Such a state, which is not plain data, costs the training again. A cycle in an attribute of its own does not.
