# A review of the snapshots of `survive`

A reviewer who had not written them attacked ee3b4ea0, 07000aff and 587b5b70 on real processes, and compared with 962aafe.

## Found

| bug | class | state |
|---|---|---|
| [survive_loses_guarded_changes](survive_loses_guarded_changes.md) | wrong answer | fixed |
| [survive_splits_shared_objects](survive_splits_shared_objects.md) | wrong answer | fixed |
| [survive_forbids_resizing](survive_forbids_resizing.md) | a job lost without a fault | fixed |
| [survive_takes_back_late_position](survive_takes_back_late_position.md) | wrong answer | open |

All four are regressions of ee3b4ea0. The reviewer wrote the fixes, also of [survive_loses_last_update_of_buffers](survive_loses_last_update_of_buffers.md), and nobody else has attacked them.

## Tried

| trial | result |
|---|---|
| Seven loops with a kill, on both versions. | All were exact before, and none after. |
| Ten programs without a fault: unused parameters, a static graph, two communication hooks, `join`, TorchScript, quantization, and calls that one rank makes alone. | The third bug. With the fixes, the bits of 962aafe. |
| With the fixes: kills at successive collectives of a step and a validation, about 90 jobs. | Exact, except where a step made [changes of both kinds](survive_repeats_early_counts.md), or a validation changed each rank's own buffers. |
| With the fixes: 27 jobs of three ranks with up to two kills. | 25 were exact. In two, with an early count, the second kill struck rank 0, which checks the start. |
| With the fixes: `pdb` entered and left in the loop, `cProfile`, `survive` on a thread, and jobs that shrink to one and two ranks. | Exact, and no trace function was left. |

`torch.compile`, coverage tools and other Pythons than 3.11 were not run. 07000aff was only read, and its tests run.

## The changed tests

- `survive_keeps_half_a_step`, `survive_misjudges_changed_weights` and `survive_stands_in_for_model` are stricter: they no longer accept an error.
- `survive_repeats_early_changes` is weaker by its case `attribute`, which is unchanged in the open `survive_misses_plain_attributes`. Together they are as strict.
- `states.py` is as strict. It demands more for a cycle, and still demands the `TypeError`, now for too deep a nesting.
- `loops.py` has no processes and no timing, so a busy machine cannot change its results.
