# `survive` took back what a new call of `train` did not do again

**How it showed.** A loop stepped its scheduler in `except StopIteration`, in a generator of batches, or under `if epoch > first`. After a failure in an epoch's first step, that step of the scheduler was silently lost.
A loop that noted its position in a float trained a batch twice. All four had been exact before [survive_repeats_early_changes](survive_repeats_early_changes.md) was fixed.

**Found by** [a reviewer](review-snapshots.md) of that fix. Its author had suspected the last two.

**Cause.** The state went back to the top of the loop unless an integer had changed. That was a guess: local variables, which a new call starts afresh, decide what is done again.

**Fix.** The guess is checked (`_replay.py`). A step has a snapshot from the top and one from its first `forward`, which share what has not changed. If they differ, the rank that gives the state sees whether the new call comes to its
first `forward` with the state that the old one had there. If not, it revokes the epoch, and all start from the other snapshot. This also mends [early counts](survive_repeats_early_counts.md).
If neither start is exact, as with a note of the time, the second is kept only if it misses fewer of the same attributes, and the log names them. An error would end jobs whose weights are exact.

**Tests.** The scenario `survive_loses_guarded_changes`, and eight more loops in `Torch.ALoopOfAnyShapeGoesBackToTheStartOfItsStep`.

**Cost.** A recovery may call `train` three times, and what a wrong start prints or writes stays. Each step reads the state twice. These are single runs of one rank with Adam, on a busy machine:

| processor time of a step, and peak memory | without snapshots | with one | with two |
|---|---|---|---|
| 40 tiny tensors | 2.9 ms | 4.0 ms | 6.3 ms |
| 25 million weights | 500 ms, 910 MB | 741 ms, 1,196 MB | 872 ms, 1,197 MB |
| 40 tiny tensors, and a log of 10,000 dictionaries in `State` | 3.6 ms | 101 ms | 205 ms |
