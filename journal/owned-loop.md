# The training state owns its loop

`state.commit()` saved the data but not the program's place, and reading the source missed new kinds of loop each time. Now `state.steps` and `state.batches` commit before a round, and reload that commit as they begin. Objects that `train` has put into the state are restored in place, so its variables stay right.

A commit after the last round would lose that round's variables, so the final state is saved only once `train` has returned everywhere.

The first check of loaders that cross a commit refused the loader of `state.batches` itself.

On PyTorch 2.13, a new rank takes 2.4 to 3.5 s of processor time to import torch and make its first optimizer, and 0.12 to 0.18 s to import Sennit and join, as on c69290e7. Its first commit takes 0.09 to 0.12 s where it took 0.01 s, since it looks for modules outside `State`. These are three alternating runs of one rank.

The 170 loops of [checking-survive.md](checking-survive.md) are in no commit, and so could not be ported. In their place, `recipes.py` has 49 common recipes, written by a model that had read the code. Among them is each kind of state that the page names. On PyTorch 1.13 and 2.13, with three ranks, all are exact through two kills, with a spare on another machine and in a later job, and none is refused.

`sennit/torch` went from 6,399 lines of Python to about 5,550. Of its files, 24 imported each other in a circle. Now two do, and only for an annotation.
