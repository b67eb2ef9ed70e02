# Review of the Python package's fixes

A reviewer who had not written the code read the new receives, the event loop, `recover` beside other threads and the guard of collectives, and wrote a program for each guess.

## Found, and fixed

| bug | class |
|---|---|
| [python_truncation_swallowed](python_truncation_swallowed.md) | lost data |
| [python_shared_buffer_overwritten](python_shared_buffer_overwritten.md) | wrong answer |
| [python_dropped_buffer_corrupts_message](python_dropped_buffer_corrupts_message.md) | wrong answer |
| [python_tasks_see_messages_reordered](python_tasks_see_messages_reordered.md) | wrong answer |
| [python_short_polls_starve](python_short_polls_starve.md) | hang |
| [python_polling_tasks_told_in_turn](python_polling_tasks_told_in_turn.md) | late error |
| [python_refused_collective_revokes](python_refused_collective_revokes.md) | needless failure |

`Python.CtrlCEndsARefresh` failed now and then through a fault of its own. `kill` returns before the launcher's threads have stopped, and under load 2 of 400 calls of `refresh` were still answered.
It and `ASignalHandlerMayRefreshAmidARefresh` now wait until all have stopped, as their neighbours do. Their limits and assertions are the same.

## Tried, with nothing found

- Two threads revoked at random while a third recovered, 150 times a run. Other threads and tasks sent, and gave receives up in every way. Over both providers, with and without backpressure, nothing crashed, hung or was corrupt.
- Senders were paused, killed and restarted at their addresses while six threads, six tasks, or a mixture with shared buffers polled by name and for any peer. Of 35,000 messages none that was confirmed was lost, and none came twice.
  Each of the six threads and of the six tasks saw each sender's in order.
- A message that was put back is had by a receive that names its sender after that has exited or closed, over either provider.

## Tests that had been changed

| test | verdict |
|---|---|
| the scenario `python_put_back_lost` | The change was needed, and it is stricter: it adds cancellation and the order. All 8 of its trials fail on the old code. |
| The older reproductions `python_poll_loop`, `python_crosses_epoch` and `python_old_incarnation` | Each now hangs in the send that it aims at a receive whose wait has timed out. With `keep_posted=True` on that receive, and no other change, all three pass. |
| Their replacements, `abandoned_receive.py` and `test_a_polling_loop_gets_every_message_once_and_in_order` | Neither gave a receive up after a timeout any more, and the first took every completion before the recovery or restart. Both now have such a case too, with `keep_posted`. Each of the three defects was planted again, and fails both its reproduction and its replacement. |
| `test_a_receive_that_is_kept_posted_after_a_timeout_keeps_its_place` | Needed, with the same assertions. What a timeout now does by default has a test of its own. |
| `PutBack.AMessageOutlivesItsSendersFailureAndRestart` | Needed, since the old test demanded the loss. It is as strict, and adds a restart. |
| `PutBack.NothingOutlivesTheApplicationsWordThatItsSenderHasRestarted` | Needed. Only its trigger differs. |
