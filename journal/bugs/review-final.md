# A review of the last fixes before 0.4.0

A reviewer who had not written them attacked 5f88626f, 521fadd6, c032181a, cff1f1f5, 7a2c22f8, 1d94ccc8 and c2a38109. It found no bug, and changed no code.
It found one more [cost of 1d94ccc8](python_numpy_key_unpacks_range.md), in a value that was made for the purpose.

## Tried

| commit | trial | result |
|---|---|---|
| 5f88626f | On Open MPI 4.1.4, three threads streamed blocking, synchronous, buffered and nonblocking sends, which were received one stream after another. In half of the six jobs, another thread than the process's first initialized MPI. | All 1.95 million messages were right, and nothing hung. |
| the same | Each place that copies `SendOptions` was read. | Both bit casts are between instances of one template. C and Python name their fields, and leave the new one off. A request gives back the room that it took. |
| 521fadd6 | A wrong argument behind 1 to 513 queued sums, of two sizes, on two and four ranks, with and without shared memory. | In 112 of 112 jobs, every earlier sum was right. |
| c032181a, cff1f1f5 | Read, and their tests and `wrapped_rank_joins_last_job` run. | Nothing. |
| 7a2c22f8 | Seven loops, with and without a kill of rank 0: buffers that are empty, `None`, not persistent or of mixed types, batch normalization, accumulation, and two models. | The same bits. |
| 1d94ccc8 | 22 honest values, most of them tables with NumPy keys, and 84 arrays in Fortran's order. | Two tables were refused with `ValueError`, which 962aafe2 took: the cost that was known, and the new one. |
| c2a38109 | A sender was killed while a message landed. Receives were posted and closed at random, while a live sender's messages arrived too. | In 300 of 300 runs, the loss came first, and each message once and in order. A first model also expected messages that had not matched before the death, which is not promised. |

By reading only: `Communicator::send_was_lost` takes a lost send for one of the last 256 calls that were made, which is wrong if more are queued. That is older than these fixes. With 300 queued barriers and one pair cut, the simulator showed no hang.

## The changed check

`mpi_threads_send_starves` is as strict as before, and has one more case. Its messages and its time limit are the same. The bug is a deadlock, so it does not depend on whether a waiting thread yields.
The new check fails on 962aafe2, with its controls passing. With a plug-in that holds every thread to the limit, both of its cases hang.
