# After a failure, an optimizer from `state.restore` no longer trained a new head

**Found by** an independent test of a86206d6, made by a model. `State` held the model, and `train` gave it a new head. That never learned again, with no error.

**Cause.** The state and what `state.restore` adds are packed apart. A new parameter that both held came back as two. `state.restore` also loaded the commit before the objects that `train` had made were adopted.

**Fix.** Format 5 lists the objects that both hold, and a load puts both entries into one object. `state.restore` adopts as the loop does.

**Test.** The scenario of this name.
