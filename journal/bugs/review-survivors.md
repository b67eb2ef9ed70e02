# A review of the fixes in checkpoints, surviving jobs and launches

By a reviewer who had written none of them. They are the twelve from [the new ledger](shared_mark_calls_checkpoint_lost.md) to [the log without a reader](log_without_reader_kills_survivors.md).

## Found

| bug | | |
|---|---|---|
| [restart_before_start_founds_next_job](restart_before_start_founds_next_job.md) | Two jobs still mixed, if a rank was killed in `join`. | fixed |
| [second_adapter_down_fails_ranks](second_adapter_down_fails_ranks.md) | `refresh`, restarts and `join` threw `bad_setting`. The last was a regression. | fixed |
| [exception_amid_save_kills_plain_job](exception_amid_save_kills_plain_job.md) | Without `survive`, one rank's exception still lost the checkpoint. | fixed |

## Tried with programs, and found sound

- **The ledger.** 194 jobs of 2 to 5 ranks with 7,760 kills at random moments, with and without `survive`. Each had up to four checkpoints, some first saved late, restored seldom or saved without a restore, and short-lived ones beside them.
  None was taken for new, none gave an older version, and no healthy rank got an error other than `PeerFailed` or `data_lost`. Where all were restored after each kill, none was called lost.
- **Ranks that leave.** 74 surviving jobs in C++ and Python, over UDP and shared memory. One rank threw, returned, exited or was interrupted amid large sends, reads, writes, a collective, a new group or a save. All finished.
- **A lone rank**, in 12 cases: killed with and without a save, again before `join`, after a recovery, and after destroying its checkpoint.
- **Loops of jobs** with an outage or a link that is down at a rank's end: 8 cases, under `sennit run` and by hand, with and without `survive`. None mixed.
- **Joining** with a late root, and with a link that is down at the start, during the wait, or at the root. Restarts on `::1`, on an alias of loopback and with shared memory alone.
- **A trace** on a disk that was full, or became so, and **a debug log** without a reader through 40 recoveries.

## Left as it is

- Once, on an overloaded machine whose ports other jobs shared, the survivor of two ranks found no proof of what the other had done last, and got `written_off`. It did not recur in 2,000 kills of such pairs in a network of their own, nor with the code before these fixes. See [taken_port_hides_exit](taken_port_hides_exit.md).
- Without `survive`, a rank that leaves `main` still gives the readers of its region `bad_key`, as its restart would.

## Changed tests

| test | verdict |
|---|---|
| `procedure_test.cpp` | As strict. The cases with 64 and more checkpoints remain with their expectations, and two are new. Only the making of ledgers and three names changed. |
| `model_test.cpp`, the fuzzer `saves` | As strict. Their demands, populations and actions are the same. They take the maximum of epochs where they took the intersection of marks, as the agreement does. |
| `checkpoint_size_overflows_heap` | As strict. Word 8 of 10 is the same field. |

The new unit tests have fixed seeds and no clock. Nine of the fixes' checks were run on four cores beside other checks and the test suite, and passed.
