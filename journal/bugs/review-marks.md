# What happened

A reviewer who had not written the code attacked the checkpoints' marks, [the fix of their first review](first_saves_share_mark.md), and [the barrier of an empty restore](empty_restore_returns_too_early.md).

| bug | class | |
|---|---|---|
| [shared_mark_hides_loss](shared_mark_hides_loss.md) | lost data, not reported | fixed |
| With 65 checkpoints or more, a new one was called lost: on the same page | wrong answer | fixed |

Both need many checkpoints: about 63, at once or one after the other.

## Tried

- **A model**, `CheckpointModel.*`. Three ranks keep 2 to 70 checkpoints, whose calls interleave step by step and are interrupted on any rank. Ranks destroy them at different times, and are replaced with and without `survive`.
  The old code failed in 54 of 2,000 jobs, and in one of 3,000 others it returned false for a saved checkpoint. Several thousand jobs found nothing in the new code, and none ever got another checkpoint's bytes or an older version.
  The model only imitates how the membership and the rank's record carry the marks; those were read. It has no job that shrinks, which the simulator has.
- **Real processes** with 70 checkpoints, whose ranks were all replaced. A new checkpoint was called lost before the fix and not after it. One that nobody had restored was reported lost in both.
- **The barrier** is right. It cannot end anywhere before every rank has acted on the vote.

[The proof that a new checkpoint cannot be told from a lost one](new_checkpoint_taken_for_lost.md) holds: the two histories make the same calls. The names of buffers would not settle it, since two checkpoints may use the same,
and Python's `restore` lists none. Only a name for each checkpoint would, which is a new interface.

## Changed tests

| test | verdict |
|---|---|
| `checkpoint_size_overflows_heap` | As strict. It alters the same field at its new place, and its control fails with a stale format. |
| The fuzzer `bootstrap` | As strict. The cast follows the field's type, and the value is still 0 or 1. |
| `RegistryTest.TakesAnotherCommandOnly*` | As strict: it is still a launch that is ahead in the same succession. The old numbers now describe a machine that has had other jobs, which `MachinesThatWereNotInOneJob*` covers. |

The reviewer moved that field of `checkpoint_size_overflows_heap` once more, by three words, and gave `LockStep` a single step.

## Two tests that failed on starved cores

- `Joining.TakesARankWhoseLauncherIsRunAgain*` fails if running a launcher again takes more than the 5 s that [a retry has](relaunch_comes_too_late.md). It did at the lowest priority, on one core beside eight busy loops.
  Thirty copies at once, on one core beside twelve such loops, all passed. In the run in which it first failed, a test of 1.4 s took 43 s.
- `survive_killed_by_exiting_rank` gives each trial 25 s, and needs 4 s on the four cores that it gets in CI. Five copies on three cores passed. On one core beside fourteen busy loops its control ran out of time.
  The output of its first failure was not at hand.

No race was found in either, and neither was changed.
