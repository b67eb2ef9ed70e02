# Review of the reviewers' fixes

A reviewer who had written none of it attacked the fixes that came out of [the review of the plug-in](review-mpi.md), and checked the tests and limits of [the review of Python](review-python.md).

**Found, and fixed:** [mpi_mrecv_drops_data](mpi_mrecv_drops_data.md), and the exit with status 0 in [failed_rank_leaves_receive_waiting](failed_rank_leaves_receive_waiting.md).

**Found, and left for later:** [mpi_receive_outlasts_finalized_rank](mpi_receive_outlasts_finalized_rank.md) and [python_thread_overtakes_task](python_thread_overtakes_task.md).
Python's other limits give no wrong answer to a program that follows api.md. A dropped receive's buffer is documented as the library's. A loop that drops every receive within a round trip gets no held message, but loses none.

**Tried, and right.** 389 random nested datatypes, with negative offsets, resized bounds and counts of 0 to 3, went through nine kinds of send and receive and seven one-sided calls, and were compared with `MPI_Pack`.
Four threads made wrapped calls at once, also with `pml/ob1` chosen and without `osc/pt2pt`. A rank served a get from within `MPI_Finalize`. Only Open MPI 4.1.4 was run.

**Judged by reading.** The tables are changed only in Open MPI 4, while it initializes, and the plug-in is never unloaded. No fault was seen in the fixes of the second insertion, the static MPI and the key that was sent.

## A fault of Open MPI alone

Two of those datatypes were copied wrongly by one-sided calls on the rank's own window. Each was several runs of bytes with gaps between them, over 64 KiB in all.
`MPI_Gather` in a single process gets one of them wrong too, under a plain `mpirun --mca pml ob1 --mca btl self`. So the fault is in 4.1.4's local copy, whichever transport is chosen, and those bytes never reach the plug-in. It has [since been repaired](mpi_local_copy_drops_tail.md).

## Tests that had been changed

| test | verdict |
|---|---|
| `mpi_sends_from_wrong_offset` | Stricter: it demands the same result as before, and two runs more. The control that it dropped could only have excused a failure. |
| `PutBack.AMessageThatWaitsBehindHeldOnesOutlivesItsSendersClosing` | Needed, and stricter: it asserts that the receive waits. It fails with the release of such messages taken out. |
| `PutBackFuzz` | As strict, with the same model. It fails if either the mask or the older messages are left out of the new rule. |
| `held_poll.py` | It added two ways to poll, but lost the old case, a receive for one exact tag. That is back. |
