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
