# Review of Python's receives as a whole

A reviewer who had not written the code read all of it after [the review of turns](review-turns.md), and ran programs against these invariants.

1. A message that has matched is shown once, or is in the library again, with as much of it as any receive has been offered.
2. If all receives are waited for, one is shown a message only after every older one of that sender which it could have matched.
3. The same holds for a sender's failure, and that sender's confirmed messages.
4. Unseen receives are posted in the library in the order in which the program posted them.
5. A withdrawn receive keeps nothing that posting it again would tell.
6. A wait that could go on has been woken.

## Found, and fixed

| bug | class | invariant |
|---|---|---|
| [python_cancelled_gather_cuts_message](python_cancelled_gather_cuts_message.md) | lost data | 1 |
| [python_moved_claim_swallows_truncation](python_moved_claim_swallows_truncation.md) | lost data | 1 |
| [python_interrupt_swallows_truncation](python_interrupt_swallows_truncation.md) | lost data | 1 |
| [python_second_wait_shows_early_failure](python_second_wait_shows_early_failure.md) | wrong answer | 3, 5 |
| [python_peek_shows_early_failure](python_peek_shows_early_failure.md) | wrong answer | 3 |
| [python_counted_receive_overtakes](python_counted_receive_overtakes.md) | wrong answer | 4 |
| [python_signal_lets_thread_overtake](python_signal_lets_thread_overtake.md) | wrong answer | 2 |

The last two each left a case, and those have been fixed since.

## Tried, with nothing more found

- `tests/bindings/python/receives_against_model.py` steps up to 12 waits by hand, and checks 2, 3 and 6, and that no message vanishes. 3,600 seeds passed after the fixes. CI runs 60.
- Three threads and eight tasks in two loops competed for 80,000 messages, over shared memory and UDP, with and without backpressure. They used timeouts, cancellations, `done`, claims, peeks, buffers that were too small,
  requests that only the collector freed, and hundreds of interrupts a second. Their senders were 600 processes, which closed or were killed, and restarted at the same address. Each confirmed message came once, and in order.
- The same ran with senders that were paused for up to 11 s.
- One thread posted, closed and waited for receives of mixed sizes and masks. In 4,500 seeds each got what it would have, had the closed ones never been posted.
- The first two programs and `cancellation.py` ran under AddressSanitizer and UBSan, with the sanitizer's library preloaded into Python.

Recoveries were not part of the random runs. Python has no multi-receive.

## With counters, signals and recoveries

Two later programs in `tests/bindings/python` add what those runs had left out. `everything_at_once.py` has counted and dropped receives, a thread that reads all counters, and real signals. `counting_through_recoveries.py` revokes one epoch after another.

| bug | class | invariant |
|---|---|---|
| [python_later_short_receive_cuts_message](python_later_short_receive_cuts_message.md) | lost data | 1 |
| [python_passed_receive_returns_after_end](python_passed_receive_returns_after_end.md) | wrong answer | 3 |
| [python_stale_peek_shows_end](python_stale_peek_shows_end.md) | wrong answer | 3 |
| [python_message_follows_end_rarely](python_message_follows_end_rarely.md) | a wrong test | 3 |
| [python_given_up_receive_counts_after_recovery](python_given_up_receive_counts_after_recovery.md) | wrong answer | a counter counts just what was had |

## Tests that had been changed

| test | verdict |
|---|---|
| `threads_and_tasks.py` | As strict. The edit only stops the other tasks once one has failed, and the failure is raised as before. It passed 16 runs on two busy cores. |
