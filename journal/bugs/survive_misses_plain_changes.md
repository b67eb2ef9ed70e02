# What happened

Six of 21 loops that keep all their state in `State` ended otherwise after a kill, with no error. No commit was lost.
Four changed a plain value just after the commit: a decaying number, the best weights so far, a history, and an optimizer's `weight_decay`. One scaled a number at the start of an epoch that has commits within it. One left its loop after the commit, on a local variable.

**Cause.** A resumed call leaves out what follows the commit, and repeats what precedes the loop. [The check of that](../hidden-state.md#random-numbers) compares only generators, schedulers, rates, weights and gradients.

A later batch of 24 such loops had six more. Among them are a meter and Adam's moments that are reset at the start of an epoch.

**A fix that was tried, and not taken.** c63ecd6f compares all that a commit holds, in 480 more lines. The first six loops then get an error, but four of the later batch still differ silently.
It also refuses three of that batch's 13 correct loops, such as one that breaks after its commit when its time is up, and `state.seconds += elapsed` there. 6f7aeacc mends three of the four and one of the refusals, but has had few tests.
With c63ecd6f, two tests timed out on overloaded cores, and passed only on a second run.

Every new batch of loops has found a new kind, and the check has grown by 1,550 lines already. So another rule is not the cure. The cause is that `train` starts again from its first line while its commit lies elsewhere.
An interface in which the library owns the loop, and commits between the calls of a step function, has no code that is left out or repeated. That has not been tried.

**Test.** The scenario `survive_misses_plain_changes`, whose two cases were expected to fail.

## The fix

[The state's own loop](../owned-loop.md) ends this, and the scenario now demands exact weights.
