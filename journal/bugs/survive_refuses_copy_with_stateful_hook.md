# A copy of a model is refused if one of its hooks holds a tensor

**Found by** a model that tested 0b264fd0, which had caused it. A round made `state.best = deepcopy(model)`, and the next commit was refused with no fault.

**Cause.** The copy's hook has a tensor of its own, so [no hook from before the loop can stand for it](survive_gives_new_module_old_hooks.md).

**Why it stayed open at first.** Without the refusal, a failure drops that hook with no error. A commit cannot tell whether the copy will be called again.
Refusing only once the copy's hook has run would miss a copy that is first called after the loop. A stand-in hook that raises an error would end such a program only after a failure, with its training done. The right answer needs [the copied hook's variables in the commit](survive_resets_tensor_of_copied_hook.md).

**Fix.** On [the one path](../one-path.md) it is a rule: no round replaces a model, and the error shows the `load_state_dict` to write.

**Test.** `survive_resets_tensor_of_copied_hook`.
