# A prefetcher made the loop commit amid a step

**Found by** a model that tested the fixes of `survive`. One loop had a prefetcher round `state.batches`, and another called `next` several times for each update. A kill gave other weights, with no error.

**Cause.** The loop commits when it is asked for a round, but after a failure it goes on where it was first asked.

**Fix.** A commit is refused unless a `for` asks for it, on the thread of `train`, within the same lines of the same calls as the loop's first round. So is a second `for` or `islice` over a loop that has begun.
That also refuses two `for`s of which the first is skipped by `state.step`. They were exact, but without a fault they make the same calls as two that ignore the step.
So is a lone `next` in a `while`, which looks like one in an inner loop whose count a failure would lose.
A generator that has such a `for` and keeps a batch or a count is still [state outside `State`](survive_misses_state_outside.md).

**Test.** `test_a_commit_amid_a_step_is_refused`, in the scenario `hidden_state_is_restored_or_refused`.
