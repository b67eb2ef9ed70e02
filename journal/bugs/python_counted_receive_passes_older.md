# What happened

**Open.** A task's receive had matched message 1, and a later receive with a `counter` message 2. The task was cancelled. The program then got 2 from the later receive, and 1 from its next.
It had looked at neither the counter nor the buffer. Without the counter it gets 1 and 2.

**Cause.** Later receives move up behind a message that is handed back, but a counted one that has matched does not. The counter may have told the program of its message, which would then be had twice.

**Attempts.** [python_counted_receive_overtakes](python_counted_receive_overtakes.md) fixed the case in which it has not matched yet. Nothing has been tried for this one, and it is not shown to be impossible.
A receive could move up, and take its count back, as long as nobody has read that counter or waited for it since the match. Or its count could wait, as a result does, until the older message has been shown.

**Test.** `tests/bugs/python_counted_receive_passes_older`, an expected failure.
