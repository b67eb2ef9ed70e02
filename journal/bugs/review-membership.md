# What happened

A reviewer who had not written the code attacked the fixes of membership, checkpoints, the back end for PyTorch and `survive`.

## Found

| bug | kind | |
|---|---|---|
| [survive_loses_state_to_late_object](survive_loses_state_to_late_object.md) | lost data | fixed |
| [survive_shrinks_to_lesser_state](survive_shrinks_to_lesser_state.md) | wrong answer | fixed |
| [old_trial_bounces](old_trial_bounces.md) | hole | fixed |
| [pauses_in_turn_block_recovery](pauses_in_turn_block_recovery.md) | hang | fixed |
| [torch_wrapped_backward_shows](torch_wrapped_backward_shows.md) | needless failure | fixed |
| [unused_checkpoint_lost_without_founders](unused_checkpoint_lost_without_founders.md) | needless failure | fixed later |

## Tried, and found right

- Jobs of four processes, over shared memory and over UDP, were suspended as a whole for 10.1 to 20 s, and woke 4 s apart in four orders. None lost a rank or an epoch.
  After a suspension of 6 or 9 s and the same spread, the epoch ended and nobody was written off. One rank's pause of 8 s, the leader's too, cost nothing.
- Six training programs had epochs, schedulers, an averaged model, tied weights and a subgroup. They differed in the optimizer, accumulation, unused parameters, static graphs, bucket views and activation checkpointing.
  Twelve runs with about 100 kills at random moments ended with the bits of the runs without faults. The program with two ranks was also run on gloo, with the same bits.
- The simulator now judges the notice of every fault, unless another pause, cut or lossy link overlaps its 10 s. Before, any second fault ended the check of the first.

## Changed tests

| test | verdict |
|---|---|
| `sennit sim recovery` starts its clock at the first failed watch | As strict: that is the moment it had before. `FindsASilentRackInOneTimeout` is at 2.8 of 3 s, but is deterministic. |
| The simulator bounces packets on every flow | Right. `minority_waits_for_ever` shows that the real sockets do too. |
| `report_test` | As strict. It passes the job's size, and fills the new fields. |
| The write-off checker's allowance for detours | Needed, and narrow: it counts only time in which a quorum depends on a relay. The mutant `writes_off_too_early` is still caught. The checker accepts any sufficient outage of the run, not only the last. |
| `torch_takes_strangers_key` | As strict. With a back end that was altered to take a key from the store, it fails. |
| `StartsFromTorchsVariablesOnlyWithASharedKey`, `starting.py` | Right. The old test demanded the hole, and the file whose mode was checked holds no secret now. |
| `test_other_objects_are_pickled` | As strict: both of its halves are still tested. |

The scenario `minority_waits_for_ever` could take its first trial's output for the second's under load, and now empties the file first.

## Not done

A quarter of the machines vanishing at once still cost about 2 s for each layer of lost watchers. That [has since been shortened](suspected-membership.md#a-quarter-of-the-machines).
