# What happened

**This bug is open.** Six of 21 loops that keep all their state in `State` ended otherwise after a kill, with no error. No commit was lost.
Four changed a plain value just after the commit: a decaying number, the best weights so far, a history, and an optimizer's `weight_decay`. One scaled a number at the start of an epoch that has commits within it. One left its loop after the commit, on a local variable.

**Cause.** A resumed call leaves out what follows the commit, and repeats what precedes the loop. [The check of that](../hidden-state.md#random-numbers) compares only generators, schedulers, rates, weights and gradients.

**A possible fix.** Each assignment to `State` is already seen with its place, so one that the route leaves out could be refused. That would also refuse `state.seconds += elapsed` after a commit, which works today and changes no weight.

**Test.** The scenario `survive_misses_plain_changes`, whose two cases are expected to fail.
