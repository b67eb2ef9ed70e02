# A review of four fixes in the Python binding, and two in the plug-in

A reviewer who had not written them attacked 2f140be9, 3579994e, 5494e1b2, f2bd7482, c291ea66 and 093638c7.

## Found

| bug | class | state |
|---|---|---|
| [python_forged_fortran_array_hangs](python_forged_fortran_array_hangs.md) | hole, caused by 5494e1b2 | fixed |
| [python_numpy_key_unpacks_range](python_numpy_key_unpacks_range.md) | hole; older | fixed |
| [python_cut_misses_reposted_receive](python_cut_misses_reposted_receive.md) | wrong order, or an untold loss; older | fixed |
| [python_compared_arrays_broadcast](python_compared_arrays_broadcast.md) | hole; older | open |
| [mpi_whole_window_call_ends_job_for_bystander](mpi_whole_window_call_ends_job_for_bystander.md) | job lost needlessly; older, but not in 0.3 | open |

The reviewer wrote the fixes, and nobody else has attacked them.

## Tried

| commit | trial | result |
|---|---|---|
| 2f140be9, 5494e1b2 | 20 forged values. | The three holes. |
| the same, with the new fixes | 3,000 random honest tables whose keys collide, and 3,000 arrays of random dtypes, shapes and orders. | All came back equal, and in the right order. |
| f2bd7482 | A sender of up to five messages was killed while the large ones landed. Receives were closed at random before and after, with and without masks and counters. | The third bug. After its fix, 502 of 502 runs agreed with a model. |
| c291ea66 | A rank that nobody needs was paused, in 24 jobs on Open MPI 4.1.4 with this version, 962aafe2 and 0.3. | The last bug. |
| 3579994e, 093638c7 | Read, and their checks run. No Open MPI 5 was at hand. | Nothing. Its [truncated synchronous send](mpi_truncated_ssend_hangs.md) is now among the known issues. |

## The tests

2f140be9 added a case to an existing test, which is stricter for it. c291ea66 made `mpi_window_call_waits_for_third_rank` an expected failure again, and left its check as it was. The other commits only added tests.
By reading, `python_cut_overtakes_returned_message` waits 1 s for results that have already arrived, and so should not fail on a busy machine.
