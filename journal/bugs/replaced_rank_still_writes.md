# A rank that was cut off and restarted elsewhere still wrote, added and sent after `Job::refresh`

**How it showed.** Rank 1's machine was cut off, the rank joined again from another, and rank 0's `refresh` named it. When the cut healed, the first life overwrote the second's result, and its atomic and its message succeeded.

**Cause.** As in [replaced_process_still_delivers](replaced_process_still_delivers.md), nothing remembered the fence. Here rank 0's endpoint had never met the old life.

**Fix.** The incarnation that the address table gave is put on the process's list of replaced ones. All endpoints of a rank share it, so the old life's collectives are refused too.

**Tests.** `Replaced.OneThatWasOnlyNamedIsRefusedFromAllOfItsEndpoints` in `tests/faults/restart_test.cpp`, and the scenario `replaced_rank_still_writes`.

**Cost.** None beyond that fix's.
