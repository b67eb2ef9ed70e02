# Killing ranks by the name `rank` kills the guard too, and then a restart can fail

**How it showed.** A surviving job has one rank on each of two machines, under `--restart 1`. Its program is named `rank`, and is killed on one machine as `pkill -9 rank` would.
The launcher says "failed for good: cannot run rank: Operation not permitted", and the job does not finish in 20 s. With `-x`, or before the fix that caused it, it does. With two ranks a machine the restart succeeded, but no guard is left.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** [The guard's new name](ranks_outlive_launcher_and_guard.md) was `rank-guard`. Once the guard and the last rank are reaped, their process group is gone, and a restart cannot enter it.

**Fix.** The guard is named `lifeline`. Whoever kills that too still has this effect.

**Test.** The scenario `guard_is_killed_with_ranks`.
