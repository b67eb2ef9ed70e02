# A review of the last fixes of `survive`

By a reviewer who had written none of them. Its subjects were the fixes of [the review of leaving](review-leaving.md) and of [that of the bindings](review-bindings.md).

## Found

| bug | class | state |
|---|---|---|
| [survive_takes_validation_for_step](survive_takes_validation_for_step.md) | wrong answer; a regression | fixed |
| [survive_fails_without_fault](survive_fails_without_fault.md) | needless failure; a regression | fixed |
| [survive_misses_frozen_weights](survive_misses_frozen_weights.md) | wrong answer, and a needless failure | fixed |
| [survive_changes_torchscript_weights](survive_changes_torchscript_weights.md) | wrong answer, in the last bits | fixed |
| [survive_repeats_early_changes](survive_repeats_early_changes.md) | wrong answer | open |
| [survive_refuses_repeatable_step](survive_refuses_repeatable_step.md) | needless failure; a regression | open |

The reviewer wrote these four fixes, and nobody else has attacked them.

## Tried, and sound

- **41 loops** of two ranks ran with and without kills, and those that differed also on the code before these fixes. Two were at fault themselves, and one met the error that the documents state for a frozen parameter's first change.
  20 showed the bugs above. The other 18 gave exact weights: with batch, weight and spectral normalization, autocast, an LSTM, a transformer with recomputation, moving averages, pruning, thawing, and frozen parameters of odd types.
- The other reviewer's three programs, with a cache in a buffer, an epoch's end and a clamp, pass.
- The fixes of slots, shared keys, counters, stores' prefixes and a rank that throws were read, and their checks run. Nothing was found, but no new program was aimed at them.

## Changed tests

| test | verdict |
|---|---|
| The refusal of a shared key in `values.py` | Rightly changed: it had demanded the bug. The same two tables are still refused with a record of over 100 parts, and a small one must stay one object. The reader's refusal of forged keys has its own test, which is unchanged. |
| The new checks, and the new test in `cancellation.py` | By reading, those of the frozen parameters and of the counter's tasks have no short deadline, and depend on no race. |
