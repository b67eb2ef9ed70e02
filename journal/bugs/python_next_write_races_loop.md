# `next_write` reported writes out of order while an event loop ran in another thread

Of 100,000 writes, several hundred went backwards.

**Cause.** Two threads took batches off the queue at once, and the first to get the GIL recorded its batch first.

**Fix.** One thread at a time takes completions, and records its whole batch before any Python code runs (`Requests::take`).

**Tests.** The scenario `python_next_write_races_loop`.

**Cost.** An event loop leaves the queue to a thread that is sleeping in it, and is woken by that thread.
