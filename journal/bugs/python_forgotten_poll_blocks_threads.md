# A receive that was polled once holds up other threads' receives

**Found** before c69290e7, and [known as K92](../known-bugs.md#other-promises). One thread calls `done` once and leaves its receive alone. Another thread's wait for the same sender's next message raises `TimedOut`. No message is lost.

**Cause.** A poller may close its receive next, which hands its message back. So that receive [keeps its turn](../../docs/internals/python-receives.md) until it is looked at again.

**Why it is open.** A forgotten receive looks like one whose poller is slow, or has handed it to another thread. Passing it would replace an error that loses nothing by [messages out of order](python_closed_receive_reorders_messages.md). So no fix was built.

**Test.** The scenario of this name is expected to fail.
