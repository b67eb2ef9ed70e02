# The training state owns its loop

`state.commit()` saved the data but not the program's place, and reading the source missed new kinds of loop each time. Now `state.steps` and `state.batches` commit before a round, and reload that commit as they begin. Objects that `train` has put into the state are restored in place, so its variables stay right.

A commit after the last round would lose that round's variables, so the final state is saved only once `train` has returned everywhere.

The first check of loaders that cross a commit refused the loader of `state.batches` itself. No costs were measured, and the 170 loops of checking-survive.md have not been ported.
