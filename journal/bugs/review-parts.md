# A review of five fixes in groups and checkpoints

A reviewer who had not written them attacked f21e7fe9, 9fc5d69e and 3b88cd83 on real processes, and found no bug in the library.

## Tried

| fix | trial | result |
|---|---|---|
| [replacement_gets_dropped_part](replacement_gets_dropped_part.md) | 46 jobs of 6 to 12 ranks kept three checkpoints, saved in different epochs, with 1 to 3 copies. Ranks were killed at random moments, 853 times, and each recovery shrank or replaced. Every restore checked the part's saver, its bytes and the heirs. | None of 8,416 restores was wrong. On 962aafe2, 97 of 999 gave another rank's part. Whether the 143 reports of `data_lost` were due was not judged here; the simulator judges that. |
| | 1,200 new seeds each of `sim checkpoints` and `sim survival` | No violation. |
| [aborted_save_ends_well](aborted_save_ends_well.md) | One rank of two aborted before the first save, amid a save, between saves and just after a recovery, with and without `survive`. | Its `end_save` always failed. After a recovery it returned 0, and a restore gave the last version. |
| [exit_after_finish_fails_call](exit_after_finish_fails_call.md) | `finish` beside a rank that was killed, paused or stopped, had left, or had aborted or revoked: 12 cases, over shared memory and UDP. | The same results as on 962aafe2, and none later. The flush ends with the epoch. With a stopped rank both builds throw after 10.2 to 10.4 s, once the survivors have agreed on the loss. |
| | 393 jobs called `finish` after random calls, disagreements and aborts in 5 or 150 groups. | Each took under 0.5 s. |
| | 891 jobs of 2 to 4 ranks with 20% loss, in which one rank finished before it waited, as sender or receiver, and all called `_exit`. | No request failed. On 962aafe2, 2 jobs of 175 had one. |
| [forgotten_group_hangs_sender](forgotten_group_hangs_sender.md) | Its check with 600 groups in place of 80. | No call hung. |
| [struct_sizes_compared_modulo](struct_sizes_compared_modulo.md) | Read, and its test repeated. | Nothing found. |

## The tests

| test | verdict |
|---|---|
| The simulator's `checkpoint_checker` and `checkpointing_application`; `CheckpointChurn` | Stricter: a replacement is no longer excused. Both fail if a rank is taken for its slot. |
| `checkpointing_rank`, `copy_test` | Stricter, by one check each. |
| `placement_test`, `procedure_test`, the fuzz target `saves` | As strict. Only arguments changed. |
| The fuzz target `checkpoints` | As strict, but its corpus no longer fitted its input, and reached 412 of 731 edges. The reviewer distilled it anew. |
| The three new tests in `./test` | Each passed 120 times of 120, on four busy cores. |
| `checkpoint_size_overflows_heap` | It still attacks: its sizes travel outside a copy's header. Without the bound on the largest size `save` runs away, and without both bounds on an owner's size it crashes. The first form of this check, with an opening of 9 words, could not be set up on 962aafe2 either. |
