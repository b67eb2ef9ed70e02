# What happened

Six of 21 loops that keep all their state in `State` ended otherwise after a kill, with no error. No commit was lost.
Four changed a plain value just after the commit: a decaying number, the best weights so far, a history, and an optimizer's `weight_decay`. One scaled a number at the start of an epoch that has commits within it. One left its loop after the commit, on a local variable.

**Cause.** A resumed call leaves out what follows the commit, and repeats what precedes the loop. [The check of that](../hidden-state.md#random-numbers) compared only generators, schedulers, rates, weights and gradients.

**Fix.** The other values that a commit holds are compared at the same ends of its route, and a change is blamed on the statements that write that value. That also refuses `state.seconds += elapsed` after a commit, since a failure would lose some of those seconds.
The test of a `break` after the commit is made at the commit, whatever variables it names. One that cannot be made there is refused.

| option | verdict |
|---|---|
| Judge only assignments to `State`, whose places are known. | It misses containers and an optimizer's settings. |
| Take back all that repeated code changes. | A variable of `train` may already hold the wrong value, and a call that has rightly begun the next epoch looks the same. So only the preparations are taken back. |
| Refuse every `break` after a commit. | It refuses loops whose test never holds, such as one for a loss that has diverged. |

**What remains** is [a change that is never seen](../../docs/internals/training.md#what-is-not-seen), since a failure precedes the only time that it is made, or since the samples miss it. That holds for weights too.
Of 24 later loops, four still ended otherwise with no error, where six had before. All four repeat a change at the start of an epoch, of a kind that the same page lists. Three correct loops are now refused.

**Test.** The scenario `survive_misses_plain_changes`.
