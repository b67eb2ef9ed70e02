# A review of five fixes in the Python binding

A reviewer who had not written them attacked e4368b9e, 39d071fe, 9557b620, ede05b40 and b0fc4418 on real processes.

## Found

| bug | class | state |
|---|---|---|
| [python_honest_keys_refused](python_honest_keys_refused.md) | needless error, caused by 39d071fe | fixed |
| [python_forged_buffer_exhausts_memory](python_forged_buffer_exhausts_memory.md) | hole, caused by b0fc4418 | fixed |
| [python_checkpoint_loses_fortran_order](python_checkpoint_loses_fortran_order.md) | wrong answer; older, and b0fc4418 spread it to pickled holders | fixed |
| [python_cut_overtakes_returned_message](python_cut_overtakes_returned_message.md) | wrong order; older | fixed |

The reviewer wrote the fixes, and nobody else has attacked them.

## Tried

| commit | trial | result |
|---|---|---|
| e4368b9e | A sender of up to five messages was killed while the large ones landed. Its receiver posted, closed and awaited receives and peeks at random, and compared the results with a model. | The last bug, in 11 of 495 runs. After its fix, 495 of 495 agreed. |
| ede05b40, 9557b620 | The same with a sender that had begun to close, and with peeks, claims and receives that were cancelled in three ways. | 205 runs agreed. |
| 39d071fe, b0fc4418 | A dozen honest and forged values, each compared with 962aafe2. | The other three bugs, and [the cost of pickling](python_checkpoint_splits_shared_arrays.md). |
| all, with the new fixes | Under ASan and UBSan: 374 more random runs, `cut_messages.py`, `cancellation.py`, `values.py`, and the check of the handed-back message. | No report, and no difference from the model. |

[An attempt](python_own_hash_walks_shared_lists.md) at the open bug of a key's own `__hash__` failed.

## Left as it is

If `restore` is given memory of another type than was saved, such as a `memoryview` for a `bytearray`, other values that referred to the buffer now get that object, with its type.

## The tests

Those commits changed no existing test. `cut_messages.py` and the test of the cancelled peek each passed 36 times of 36, three at a time on four cores.
The check of the handed-back message is told after 8.5 or 8.6 s and allows 10, which is the promise. So a stall of 1.5 s at its end would fail it.
