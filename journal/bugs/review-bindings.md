# A review of the last fixes of Python's receives and values, and of torch's stores

By a reviewer who had written none of them.

## Found

| bug | | |
|---|---|---|
| [python_checkpoint_resets_field](python_checkpoint_resets_field.md) | A regression: a silent wrong answer. | fixed |
| [python_counter_repeats_old_failure](python_counter_repeats_old_failure.md) | A regression: endless recoveries. | fixed |
| [survive_dies_of_shared_key](survive_dies_of_shared_key.md) | A regression: a failure costs the training. | fixed |
| [torch_prefix_check_bypassed](torch_prefix_check_bypassed.md) | A stranger still leads a rank into another job. | fixed |
| [python_shared_lists_slow_keys](python_shared_lists_slow_keys.md) | A holder of the key keeps a rank busy for years. | fixed later |

SECURITY.md had lost its sentence on those who overhear a store's connections. By reading, they can still copy the mark if jobs share a store under prefixes, so that is said again.
Three regressions of [survive_keeps_half_a_step](survive_keeps_half_a_step.md) were found here too, and are left to its own review.

## Tried with programs

- **Counters**, in 16 small programs on this code and on that before the fixes: after `close` and `fork`, with cancellations, timeouts, tasks and threads, and with 16,000 receives in six patterns. Two more things differ.
  A receive that an ended thread has polled is not counted until it is looked at again, as the documents say. While a receive with `ignore` is posted, counting takes quadratic time: 2.8 s for 16,000 receives, and not 0.1.
- **`everything_at_once.py`**, with 24 new seeds, six at a time on four cores: all passed.
- **Values.** 30,000 random graphs of lists, tables, sets and dataclasses with hashes and slots. After the fixes none came back changed. 14% were refused by the writer, and 1% by the reader alone.
- **Honest torch jobs**, each with two default groups in turn: torchrun standalone, static and with c10d, in a user namespace, and started by hand. All joined without a name.

## By reading only

`python_late_signal_reorders`, `python_later_short_receive_cuts_message`, `python_stale_peek_shows_end`, `python_passed_receive_returns_after_end`, `python_given_up_receive_counts_after_recovery`, and the paths of a `FileStore`.
Nothing was found. File systems that a stranger can mount, or whose volumes it can rename, were not tried.

## Changed tests

| test | verdict |
|---|---|
| `await_signal` in `interrupts.py` | As strict. The handler is still set before rank 0 is told, and the steps are the same. |
| `test_a_truncation_is_reported_though_its_receive_is_given_up` | As strict. Its old steps expected the bug, and now demand the whole message under another name. |
| `receives_against_model.py` | As strict. `done` is the step that accepts what a look has offered. |
| The new tests | None has a short deadline. `everything_at_once.py` is random, and judges the senders' ends only in the check of [python_message_follows_end_rarely](python_message_follows_end_rarely.md). |

This review changed one test itself: see [survive_dies_of_shared_key](survive_dies_of_shared_key.md).
