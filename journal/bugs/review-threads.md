# A review of the lock on Open MPI's requests

It was made by a reviewer who had not written the code, on Open MPI 4.1.4. It found no lost data and no wrong answer.

## What was tried

| | result |
|---|---|
| Three threads on 1 to 4 ranks mixed nonblocking collectives, synchronous, buffered and persistent sends, matched probes, cancels, truncations and new communicators, for 450,000 rounds. | All right. |
| The like in mpi4py, for about 2,000 rounds. | Right. Some jobs hung, with or without the lock: mpi4py holds Python's lock in a first `allreduce`, while another thread's reduction in Python needs it. |
| A full buffer of `MPI_Bsend`; 450,000 pending `MPI_Issend`s on each rank; `exit` in one of three busy threads. | No hang. The first crashed before the lock. |
| A peer that is killed, and one that is stopped, among busy threads. | The other ranks end within a second, and within the deadline. |
| A producer of one thread that asks for `MPI_THREAD_MULTIPLE`. | [Its memory had no bound](mpi_sender_grows_with_threads.md). Fixed. |
| `coll/adapt`, whose callbacks post. | [It hangs](mpi_callback_deadlocks_with_threads.md), and did before the lock, which adds a deadlock. Open. |

By reading only: in an Open MPI 4 that has its components built in, a queue of `btl/ofi` would be taken for that of `mtl/ofi`. Its reader does not read until it is empty, and so would keep the lock.

## The checks

They ran side by side on four cores, beside six busy loops.

| check | verdict |
|---|---|
| `mpi_threads_send_starves` | It failed, and its control also timed out beside four busy loops alone: 5,000 synchronous sends that yield while they wait took over 20 s. Without yielding they take 3 s. It now does not yield, with the same messages and time limit, and has one more case. |
| `mpi_threads_send_anothers_data`, `mpi_bsend_crashes_with_threads` | Steady. They run for a fixed time, with room to spare. |
| `mpi_ssend_takes_anothers_answer` | Steady. On busy cores it makes only some 200 sends, and so proves less. |
