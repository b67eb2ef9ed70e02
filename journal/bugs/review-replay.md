# A review of the replay of `survive`

A reviewer who had not written it attacked 53272845 on real processes, and compared with 962aafe, which has no snapshots. **The verdict is to keep it:** the old bugs were worse and more usual.

## Found

| bug | class | state |
|---|---|---|
| [survive_breaks_uneven_buffers](survive_breaks_uneven_buffers.md) | a job lost without a fault; a regression | fixed |
| [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md) | wrong answer after two failures; a regression | fixed later |
| [survive_loses_other_ranks_buffers](survive_loses_other_ranks_buffers.md) | wrong answer; old | open |

## Tried

Each job had three ranks and one or two kills, with replacements. Both versions got the same kills, at random places except in the two rows marked as aimed. In about a third of the jobs, the second kill came as `train` began again.
All models had dropout. A job is exact if its weights, buffers and logged values are those of a run without faults. *Weights*, *buffers* and *log* name the worst that silently differed.

| loops | jobs | 53272845 | 962aafe |
|---|---|---|---|
| The example's, and seven more: a plateau with early stopping, an epoch derived from `step`, an endless loader, `for state.step in`, `spectral_norm`, weight averaging, accumulation with `no_sync` and clipping | 54 | exact | exact |
| With batch normalization: the documented loop, validation on rank 0 or of uneven length, loss scaling, a moving average, unfreezing, workers, TorchScript, and DistributedDataParallel's options | 97 | exact | 31 buffers |
| Logging amid a step | 12 | exact | 4 log |
| Accumulation over a loader, with the batch in `State` | 7 | exact | 7 weights |
| A moving average before the `forward` | 7 | exact | 7 weights |
| Validation at the top of the loop | 7 | exact | 1 weights |
| Early stopping at the top (aimed) | 4 | exact | 4 weights |
| Two adversarial networks | 7 | exact | 3 errors, 1 buffers |
| A count of samples before the `forward` | 7 | 1 weights | 7 weights |
| A scheduler's step at the top of `for state.epoch in` | 7 | [1 weights](survive_repeats_early_counts.md), with a warning | 1 weights |
| Reading each rank's own buffers | 12 | 1 buffers, 1 log | 4 buffers, 2 log |
| A scheduler in a generator (aimed) | 4 | 2 weights | exact |
| **all** | **225** | **219 exact** | **153 exact** |

Nothing hung. Without faults both versions gave the same bits, but for the first bug. After its fix, 75 more jobs of 13 loops with buffers were exact.
The loops of [survive_takes_back_late_position](survive_takes_back_late_position.md), jobs that shrink, pauses and cuts were not run, and no time was measured. `GradScaler` is off on a CPU, so the loss was also scaled by hand.

## The changed tests

- `survive_repeats_early_changes` is stricter by the case `count`. That has left the open `survive_repeats_early_counts`, which now shows another of its cases. `survive_loses_last_update_of_buffers` must now pass.
- `compare.sh` only takes another program, and the loop of `survive_loses_rank_zeros_buffers` is in a `join` that is off. Both are as strict.
- `loops.py` makes the calls that `survive` makes, and keeps all its loops and demands. It has no processes, and only two notes of the time, which always differ, so a busy machine cannot change its results.
