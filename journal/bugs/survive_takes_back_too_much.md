# `survive` took back changes of buffers that it should have left

**How it showed.** A loop validated with gradients on, and then halved a buffer. After a failure in the next epoch's first step the buffer had its old value, and the weights silently differed from those of a run without faults.
In another, a module kept a growing table in a buffer that is not persistent, and its length in an attribute. The table alone was put back, and every survivor died of a mismatch of shapes. Both had worked before
[survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed.

**Found by** [a reviewer](review-leaving.md) of that fix.

**Cause.** A call of any module in training mode counted as the beginning of a step, and a loss is always in that mode. And all buffers were put back, although those that are not persistent are no part of the state.

**Fix.** A step begins with a call that trains one of the state's models. Only persistent buffers are put back.

**Test.** The scenario `survive_takes_back_too_much`.

**Cost.** Less is copied. A validation with neither `eval()` nor `no_grad()` still passed for the next step's first `forward`: see [survive_takes_validation_for_step](survive_takes_validation_for_step.md).
