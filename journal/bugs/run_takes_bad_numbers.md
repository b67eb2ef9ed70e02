# `sennit run` read `+010` as 8, and took `--restart -1` and `--grace nan`

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** Only zeros at the very start were dropped. CLI11 finds a NaN to be within any range.

**Fix.** Every numeric option of every subcommand is trimmed, loses the zeros after its sign, and must be neither empty nor a NaN. `--restart` has a range.

**Test.** The scenario `run_takes_bad_numbers`.

**Cost.** None.
