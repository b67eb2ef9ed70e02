# A review of the fixes of the review of training

By a reviewer who had written none of [those four fixes](review-training.md).

## Found

| bug | class | state |
|---|---|---|
| [survive_ignores_torchscript_autocast](survive_ignores_torchscript_autocast.md) | wrong answer or a needless failure, without a fault; a regression | fixed |
| A further case of [survive_repeats_early_changes](survive_repeats_early_changes.md), with two networks | wrong answer; a regression | open |

No fix of the second was built. To begin a step anew at a call of any network would lose what the first one did, in a step that counts between the two.
The reviewer wrote the fix of the first, and nobody else has attacked it.

## Tried, and sound

- **16 loops** ran with and without a kill, on this code and on that before [survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed. Three showed the bugs above, and one was refused by both, for a quantized module's state.
- Nine gave exact weights: with `vmap`, a gradient penalty, a network that is frozen and thawed in each step, a `backward` before the loop, an export to ONNX, and traced, frozen and scripted modules.
- Three shrank from three ranks to two. Two gave the same weights as the older code. The third has a momentum encoder, which the older code moves twice, so it had no reference.
- After the fix, eight loops with TorchScript were exact. The two with `autocast` in a script gave the older code's weights.

## Changed tests

The fixes changed no test. By reading, the four new checks depend on no race, since a barrier precedes each kill, and they allow each job 100 s.
