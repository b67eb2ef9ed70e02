# A review of the check that `survive` passes on

A reviewer who had not written it attacked cee2eea9, the fix of [survive_skips_check_of_lost_rank](survive_skips_check_of_lost_rank.md), on real processes. **The verdict is to keep it,** with its regression mended.

## Found

| bug | class | state |
|---|---|---|
| [survive_rejects_right_start](survive_rejects_right_start.md) | wrong answer after two failures; a regression | fixed |
| [survive_counts_ahead_of_check](survive_counts_ahead_of_check.md) | wrong answer after two failures; the gap that the fix had left | open |

## Tried

Jobs had two or three ranks, and were killed as `train` began or after the `forward`, all in one step. Their loops counted samples before the `forward`, or stepped a scheduler in a generator.

- Four jobs with a function or a note of the rank in their state were wrong at cee2eea9, and exact at its parent. A job that shrank and lost the checking rank at once was wrong at the parent, and right at cee2eea9.
- After the mend, 50 jobs with two or four kills all had the count of a run without faults, and its sum of weights to four places. Half of them shrank to one rank.
  Their states held a function, a random generator under `allow_pickle`, a note of the rank or of the time, or 160 MiB.

Nothing hung. Pauses, cuts and kills amid the sending of the state were not run, and neither time nor memory was measured.

## The changed check

`survive_skips_check_of_lost_rank` keeps its case and gains three, so it is stricter. The first two fail at the parent. Its kills lie between two barriers and depend on no clock. It passed six times of six, five of them on busy cores.
