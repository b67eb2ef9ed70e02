# Open MPI's all-to-all in two stages

**The problem.** With [bundles](bundles.md), `MPI_Alltoall` at 3 x 8 had 0.82 of UCX's speed at 64 B and 0.84 at 8 KB. For small blocks Open MPI chooses Bruck's algorithm, whose rounds have one message each, so there is nothing to bundle.
For larger ones it posts a send and a receive for every rank, and waits for all their delivery ACKs. Neither algorithm knows which ranks share a machine.

| option | outcome |
|---|---|
| Have `sennit mpirun` choose the direct algorithm, which bundles serve. | It took 166 to 349 µs at 64 B, where UCX took 83 to 117. |
| Call Sennit's own `all_to_all`. | Not built. The plug-in has no job layer, and that would bring a second way of failing into MPI. |
| One gateway for each pair of machines. | Not built. It needs a third stage, and one rank would carry all that two machines exchange. |
| Every rank forwards its machine's blocks to the ranks in its own seat. | **Chosen.** The work is even, and machines may differ in size. |

It is written on Open MPI's own sends and receives, so a silent rank is reported as in any collective. It replaces only the function by which `coll/tuned` chooses for a user who has not chosen.
Reductions were left alone, since another order would change the last bits of their results.

## Results

These are µs for a call on `clean`, with fresh data that is checked, as medians and ranges of three alternating runs of c359e729 on a virtual AMD machine of 32 cores. The rival is the faster of UCX and Open MPI's own TCP, which was always UCX.
All ran under Open MPI 4. Version 5 was tested, and not timed.

    sudo bench/run mpi exchanges -s 3x8 2x14 -r 3 -c sennit-mpi mpi-tcp mpi-ucx

| | block | two stages | Open MPI's choice, over Sennit | rival | speed | aim |
|---|---|---|---|---|---|---|
| 3 x 8 | 64 B | 60 (59-60) | 105 (100-112) | 91 (73-91) | 1.52 | 2 |
| | 1 KB | 108 (104-112) | 186 (174-199) | 284 (262-299) | 2.64 | 2 |
| | 4 KB | 239 (226-243) | 320 (318-349) | 425 (408-447) | 1.78 | |
| | 8 KB | 381 (380-409) | 539 (517-548) | 483 (472-502) | 1.27 | 1.4 |
| 2 x 14 | 64 B | 47 (46-48) | 98 (94-103) | 77 (74-79) | 1.63 | 2 |
| | 1 KB | 98 (98-104) | 191 (188-193) | 252 (237-263) | 2.58 | 2 |
| | 4 KB | 264 (255-289) | 340 (337-354) | 394 (377-409) | 1.49 | |
| | 8 KB | 441 (420-520) | 624 (581-632) | 462 (448-513) | 1.05 | 1.4 |

A machine whose host was busier gave 1.62, 2.70, 1.58 and 1.11 at 3 x 8, and 1.72, 2.61, 1.45 and **0.92** at 2 x 14. At 4 x 2 the first version had 1.74 at 64 B, 1.73 at 1 KB and 1.28 at 8 KB, in two runs.

## Wrong guesses

- **Open MPI could pack each block by itself.** The first version did, and took 53 to 136 µs at 64 B, on other machines of the same kind. The array is now packed in one call.
- **A byte's extra trip through shared memory would cost as much as its trip through the kernel.** It costs [more](far-cores.md). At 14,000 B the two stages took 688 µs against 795 directly at 3 x 8, but 966 against 830 at 2 x 14.
  So the estimate counts a byte two and a half times, and stops at 8 to 12 KB. It was not checked beyond four machines, where it weighs the stages against Bruck's algorithm.

The memory for its copies was at first a `thread_local` vector. `exit` destroys that before it runs the program's handlers and the destructors of its globals, so an all-to-all in one of those wrote to freed memory.
Each call now leaves its memory to the next. The scenario `mpi_all_to_all_works_at_exit` shows it.
The key of the attribute that holds a communicator's machines was made once for the process, but ends with Open MPI's last session. It is now made anew, as `mpi_all_to_all_works_in_second_session` needs.
