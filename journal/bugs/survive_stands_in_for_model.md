# What happened

A loop put a tree with a cycle into its optimizer's settings, or into the dictionary that held its model. After a rank was replaced, the job went on and exited with 0, with wrong weights. The log had only a warning.

**Found by** a reviewer of [the fix](survive_loses_state_that_cannot_be_loaded.md) that brought it. Before that the job ended with an error.

**Cause.** The last resort made a stand-in of the whole attribute, and counted on an error at its first use. But a loop usually has its own names for its model and optimizer, and never touches the stand-in. The replacement trained on with what it had started with.

**Fix.** An attribute that holds anything which is restored in place gets no stand-in. Saving it raises `TypeError`.

**Tests.** The scenario `survive_stands_in_for_model`, and `test_nothing_stands_in_for_what_is_trained` in `tests/bindings/torch/states.py`.

**Cost.** Such a state, which is not plain data, cost the training again, and only at a recovery. With several cycles, saving it did not end in ten minutes.

**The second fix.** A cycle now gets a stand-in of its own, and the model or optimizer around it is restored. A cycle through containers that hold what is trained is cut where it comes back.
The check no longer accepts an error, and `test_a_cycle_does_not_cost_what_is_trained` has more shapes. The older test now uses a nesting of 150 lists, which still raises `TypeError`.

**What remains.** A recovery copies the containers around a model. A rank that keeps its own part of a cycle through one of them has the old container there, as has any name that the loop keeps for it.

**Rejected.** To refuse the cycle as it is made would end a training that meets no fault.
