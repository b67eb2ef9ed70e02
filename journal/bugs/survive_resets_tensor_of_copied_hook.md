# After a failure, the hook of a model's copy has the first copy's tensor

**Found by** the model that examined [survive_refuses_copy_with_stateful_hook](survive_refuses_copy_with_stateful_hook.md). It is in a86206d6 too. A model had a hook that scales by a count in a tensor, `State` had a copy of that model, and a round made a new copy. A failure then gave other weights, with no error.

**Cause.** The new copy is restored into the first, and [gets that one's hook](survive_gives_new_module_old_hooks.md). Commits hold the variables of the first hook, and not of its copy.

**Why it stayed open at first.** Refusing every such copy would end loops that only keep their best model, as that other refusal does. The right answer needs commits that hold the variables of a copied hook, and a way to copy a hook that is bound to modules. That is a new format, and was not built.

**Fix.** On [the one path](../one-path.md), a round that replaces a model is refused. The hooks of a copy that the set-up makes are committed like any others.

**Test.** The scenario of this name.
