# Review of the later fixes in Python and the plug-in

A reviewer who had not written the code ran programs against the fixes that came out of [the review of Python](review-python.md) and [the second review](review-second.md), and checked the tests that those and [the review of the plug-in](review-mpi.md) list.

## Found, and fixed

| bug | class |
|---|---|
| [python_truncated_receive_stays_behind](python_truncated_receive_stays_behind.md) | wrong answer |
| Four ways in which tasks of one loop were still [shown messages out of order](python_thread_overtakes_task.md) | wrong answer |
| [static_open_mpi_keeps_faults](static_open_mpi_keeps_faults.md), [static_mpich_goes_on](static_mpich_goes_on.md) | wrong answer, lost data |
| [mpi_local_copy_drops_tail](mpi_local_copy_drops_tail.md), [open_mpi_5_keeps_faults](open_mpi_5_keeps_faults.md) | wrong answer |
| [python_tasks_pass_message_around](python_tasks_pass_message_around.md), [mpi_recv_waits_for_finalized_rank](mpi_recv_waits_for_finalized_rank.md) | hang |
| [open_mpi_5_has_no_windows](open_mpi_5_has_no_windows.md) | needless failure |

## Tried, with nothing found

- Truncated messages of 5 bytes and 2 MB were put back ahead of a waiting receive, and a small receive moved up onto a larger message. Each truncation was reported once.
- In 400 rounds over each provider, five receives had random, overlapping slices of one array. They were waited for, timed out or closed in random order. Each result was whole when shown, and stayed so.
- 600 receives of up to 1 MB were closed while their message landed, or dropped after it had, and their buffers overwritten at once, while another thread took completions. No message was corrupt.
- 24 tasks of two loops polled a peer that was stopped: by `wait_for` on a request and on a coroutine, by `peek`, and from a pool of threads. All were told after one peer timeout.
- `MPI_Mrecv` was compared with `MPI_Recv` in 150 cases with gaps or runs out of order, whose messages were empty, ended within an element, filled the buffer or overran it. Data, counts and errors agreed.
- On Open MPI and MPICH a rank finalized from an exit handler, from a static destructor, or after its forked child had exited. None was taken for a crash: its last message arrived, and its neighbour cancelled a receive for it.

Two limits stay, and are what api.md says. The buffer of a receive that is dropped while a large message lands is the library's until that is whole.
And a receive that nobody has waited or polled for cannot hold a later one up, so if the program closes or drops it after taking the later result, its message comes second.

## Tests that had been changed

| test | verdict |
|---|---|
| `interrupts.py`: `stop` in `refresh` and `refresh_in_handler` | Needed, and as strict. It only makes sure of what the test had assumed, and no limit or assertion differs. |
| `interrupts.py`: `collective` | Stricter: the repeated call must fail too. |
| `interrupts.py`: `refused_amid_recover` | New. With its fix taken out it fails. |
| `python_put_back_lost` | Stricter: twice the trials, and the order. All 8 fail on the old code. |
| `mpirun_sends_encryption_key`, `mpi_sends_from_wrong_offset` | As strict. Both still fail on the old code. |
| `abandoned_receive.py` | Needed, since a timeout now withdraws. It keeps its three cases, and has a fourth with a timeout. |
| `held_poll.py` | It has the old case, one exact tag, beside the new ones. |
| `PutBack.*` | Needed. Each demands the message where it had demanded its loss, and the fence is still tested both ways. |
| `BindingLifetimes.*/Close_*` | Needed, and exact: only an orderly close may give the old inject. |
| The default of buffering; `one_sided.py` | Stricter; and the same. |
| `DoesNotTakeAProgramsArgumentForAParameter` | As strict for what it tests. Which component is chosen has a test of its own. |
| The exemptions of the simulator and the chaos checkers | By reading, they cover only injects of a sender that had closed, and in the simulator only those that were pending then. |
