# A review of the fixes for exits, and of `survive`'s interrupted steps

A reviewer who had not written them attacked the fixes of [close_drops_empty_injects](close_drops_empty_injects.md), [exit_in_reduction_aborts](exit_in_reduction_aborts.md), [thread_end_taken_for_exit](thread_end_taken_for_exit.md),
[survive_keeps_half_a_step](survive_keeps_half_a_step.md), [exit_with_two_endpoints_is_slow](exit_with_two_endpoints_is_slow.md), and those of [the review of suspended domains](review-suspension.md).

## Found

| bug | class | state |
|---|---|---|
| [survive_takes_back_too_much](survive_takes_back_too_much.md) | wrong answer, and a crash; both came with the fix | fixed |
| [survive_misjudges_changed_weights](survive_misjudges_changed_weights.md) | a wrong answer that was known, and a needless error that came with the fix | fixed |
| [survive_repeats_change_of_frozen_weights](survive_repeats_change_of_frozen_weights.md) | wrong answer | fixed |
| [throwing_rank_lingers](throwing_rank_lingers.md) | a late recovery | fixed |

The reviewer wrote these four fixes, and nobody else has attacked them.

## Tried, and sound

- **`survive`** gave exact weights after a kill amid accumulated gradients in six more loops: with batch normalization, training for quantization, TorchScript, `torch.jit.trace`, `functorch` and `functional_call` within the step.
  With TorchScript that needs its optimizer off. Otherwise the weights differ, as they did before the fix, probably since a replacement runs its first calls unoptimized.
- **`exit` in a reduction**, in nine ways: on the library's thread and the caller's, with a static or a local job, with `survive`, and in a subgroup. Each kept its status and ran its handlers.
  With a static `Request` for that very call it hangs. That destructor waits for a collective, which a reduction must not do.
- **The end of `main`** is now recognized only by the stack. The youngest handler's read of a region on `main`'s stack was refused in nine set-ups: plain, without PIE, with a static libgcc, under two sanitizers and valgrind,
  and with the C library or either libunwind named for preloading.
- **A refused fence**, in 12 runs over `shm` and `udp`. It and the 99 sends behind it failed as `canceled`, and a fence to a third peer succeeded. Once the peer had exited or been killed, a fenced write reached its successor at that address within 1.7 s.
- The fixes for empty injects and for two endpoints were read, and their checks run. Nothing was found.

## Changed tests

| test | verdict |
|---|---|
| `torch_refuses_own_store` | Weaker in one job, rightly: behind a forwarded port it now has a name. That job sees the same bytes as the attack of `torch_stranger_serves_store`, so both cannot pass without one. The other four are unchanged, and the added ones only demand more. |
| `torch_stranger_serves_store` | Stricter. It used to pass if the victim failed for any reason. Now neither side may join, and the error must be the right one. |
| `survive_keeps_half_a_step` | The program is the finder's. It is as strict about wrong weights, and accepts a named error for `LBFGS` alone, which the documents now state. A control that differs is now a failure. It would not notice if that error came with an exit status of 0. |
| `mpi_receive_outlasts_finalized_rank` | As strict. It also accepts the message with which the plug-in ends a job after a failed receive. A receive that is still pending fails it as before, and it does. |
