# `survive` has no exact start for some steps that change `State` before their `forward`

**How it shows.** After a recovery, what a step changed before its first `forward` is changed twice, or lost,

- if the step makes changes of both kinds, as when it counts its samples and notes its epoch. The log says so;
- if it counts and notes the time in one list or tensor, so that the check cannot tell the starts apart. The log says so;
- if it adds a layer or a group of parameters too;
- in the first round of a second training loop, if the failure comes before that `forward`, or an attribute has been added since the first loop;
- under a tool that traces in C, if the change is made in place before the round's first call, or a profiler runs too.

**Found by** the authors of the fixes of [survive_repeats_early_counts](survive_repeats_early_counts.md), of which this is the rest.

**Cause.** A recovery has two starts, and here neither is right. Before a second loop's first `forward`, its early changes look like the end of an epoch, which must stay, and there is no state to check a start against.

**Why it stayed open in 0.4.** An error in place of the warning would end jobs whose weights are exact: a note of the time, or a count of the calls of `train`, also differs with both starts.

**To avoid it,** count after the first `forward`.

**Test.** The scenario `survive_has_no_exact_start` shows the first case, and that of a second loop.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
