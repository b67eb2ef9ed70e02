# A review of lost messages in Python, and of states that cannot be loaded

A reviewer who had not written them attacked the fixes of [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md) and [survive_loses_state_that_cannot_be_loaded](survive_loses_state_that_cannot_be_loaded.md).

## Found

| bug | class | state |
|---|---|---|
| [survive_stands_in_for_model](survive_stands_in_for_model.md) | a wrong answer that came with the fix | fixed |
| [python_cancellation_swallows_gap](python_cancellation_swallows_gap.md) | wrong answer | fixed |
| [python_given_up_receive_hides_cut](python_given_up_receive_hides_cut.md) | wrong answer | fixed later |

The reviewer wrote the two fixes, and nobody else has attacked them.

## Tried

A sender posted up to 14 sends and injects with two tags, began to close, and was killed. Its receiver gave up receives, peeks and claims in random order, by `close` and by cancellation, and compared each result with a model.
Before the fix 16 of 36 runs differed, and none of 61 without cancellations. After it, one of 703 did, over `shm` and `udp`. There a send that had not been confirmed was still delivered after an event.
That event was not recorded, and may have been another peer's. 572 more runs of that seed agreed with the model. Backpressure and signals were not tried.

A cycle in an attribute of its own gave the weights of a run without faults.

## Changed tests and promises

| | verdict |
|---|---|
| `everything_at_once.py` | Right to change. The old form took every failure for the sender's end, so a later message that had matched could only have passed by being dropped or by hiding the gap, and the documents forbid both. Every failure of a receive without a message is still judged, and now in every run without restarts. Seeds, load and the other assertions are the same. It does not judge whether a loss is reported, and its senders make no injects. |
| [api.md](../../docs/api.md#python): a matched receive fails in its message's place | No weaker than version 0.3. That promised no order between a failure and the messages of other receives, and let receives that ran at once keep what they had matched. The sentence narrows only one that was added since. The `message_size` cannot mark a lost message that was empty. |
