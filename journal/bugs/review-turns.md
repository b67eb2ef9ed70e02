# Review of turns in Python, and of the plug-in's later repairs

A reviewer who had not written the code ran programs against the fixes of [the review of the bindings](review-bindings.md).

## Found, and fixed

| bug | class |
|---|---|
| [python_moved_claim_loses_message](python_moved_claim_loses_message.md) | lost data |
| [python_failure_overtakes_last_message](python_failure_overtakes_last_message.md) | wrong answer |
| [python_gather_stalls_behind_large_message](python_gather_stalls_behind_large_message.md) | hang |
| [python_pause_fails_waiting_turn](python_pause_fails_waiting_turn.md) | needless failure |
| [python_blocking_coroutine_keeps_timers](python_blocking_coroutine_keeps_timers.md) | leak |

The first made `threads_and_tasks.py` fail now and then on busy cores. That test also hung, where it should have failed, if a task's assertion did not hold.

## Tried, with nothing more found

- Two threads and six tasks competed for the messages of about 10,000 senders, each of which closed after four. Once the bugs above were fixed, each message came once, in order, and before its sender's failure.
- 4,000 receives of mixed sizes were gathered in both directions, waited for in reverse, and polled by `done`, also with `keep_posted` as torch's are. None took more than 0.3 s.
- A job recovered while threads and tasks waited for their turn. All of those waits ended.
- With mpi4py, three threads gathered and packed random datatypes with gaps. Another program loaded and unloaded `libmpi` around its one `MPI_Init`, with lazy and immediate binding. MPICH was not run again.

One limit stays, as api.md says. A receive that one thread or task has polled once by `done`, and then left alone, holds up the others, whose waits raise `TimedOut` after the peer timeout. It could still be dropped, so to pass it might be a wrong answer.

## Tests that had been changed

| test | verdict |
|---|---|
| `Adoption.AReceiveCanOutlastItsPeersClosingButNotItsFailure` | Needed, since the option has moved to the receive. Stricter: it keeps both assertions, and an ordinary receive must fail. |
| `torch_unmet_worker_fails_recv` | Stricter: it keeps its case, and has two more. It still fails on the old code. Its limit against a hang went from 90 to 120 s, for 13 processes in place of 3; the verdict is by what rank 0 prints. |
