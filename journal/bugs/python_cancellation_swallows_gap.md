# What happened

A sender posted an inject, a send and another inject, and closed before any was received. A task that was to receive the first was cancelled before it had run. The next receives got both injects, and nothing said that the send between them was lost.

**Found by** a reviewer of [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md), whose random program gave receives up around lost messages.

**Cause.** A wait that gives up asks the senders that hold messages with a peek of its own, and drops the answer. It did so while the receive's completion was still in the queue. So the peek met the next message, and a lost one is reported only once.

**Fix.** The completions are taken first, and a receive that has matched asks nobody.

**Test.** `test_a_cancelled_task_does_not_use_up_the_report_of_a_later_lost_message` in `tests/bindings/python/cancellation.py`.

**Cost.** One more poll for a wait that gives up.

**Suspected, not seen.** That peek could still meet a gap if the message, the close and the session's end all came between the poll and the peek, or if a gap is handed back while the peek waits for another holder.
