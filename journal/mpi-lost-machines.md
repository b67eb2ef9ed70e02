# Ending an MPI job whose machine is lost

## The problem

An independent study of 9eaccee6, made by a model, cut a worker's machine off while the master waited in `MPI_ANY_SOURCE`. The job still ran after 75 s, and one of `mpi4py.futures` after 38 s. No operation named the lost rank.
A job of 3 s that went on over a second adapter did all its work, and had not ended after 60 s. Both hang over TCP too.

## The decision

`sennit mpirun` opens an endpoint of its own, and watches one rank of each other machine. The loss is named within 10 s, and the ranks pay one idle session for each machine.

| option | verdict |
|---|---|
| End the job for any rank that is silent for the peer timeout | It would also end the MPIs' own hangs for a stopped rank. But a rank that is paused while nobody needs it, as in a debugger, ends no job today, and three scenarios demand that with pauses of 13 to 15 s. So the machine's kernel is asked too, by a TCP connection that it refuses. |
| Signs of life from the witnesses, through mpirun | They fill the files of `--output-filename`, and they stop with the first adapter, so they would end a job that goes on over its second. |
| Short keepalives on mpirun's own connections | They too know only one path, and MPICH has no such setting. |
| Each rank watches its neighbour | It would work under any launcher. But it needs a thread in each rank, and a watch that fails for a paused peer ends the session that the program uses. |
| A barrier over Sennit in place of that in `MPI_Finalize` | A job on its second adapter would return from that call. But a rank that has been told of an outage would then fail there, and end others that still save their work. |

So a job on its second adapter is ended and does not succeed. An Open MPI rank that has waited in `MPI_Finalize` opens a region of one byte, which the command reads only while some machine is off its direct path.
MPICH's ranks close and exit, and the command then misses their witnesses' signs of life, as after any loss that follows `MPI_Finalize`.

## Wrong guesses

- The first version ended a sound job when only the path between the command's machine and one other was cut. The ranks took a detour, but no relay would forward to the command, which none had listed. A relay now forwards to its open sessions too.
- The kernel was first asked only in the second half of a rank's silence, which is shorter than an outage may be. So a cut of 4.7 s ended a job with a paused rank. It is now asked after the first quarter.
  The price is that a machine which is lost between its kernel's answer and its rank's is named one timeout later. That needs a live rank to be silent for 2.1 s.
- The first reads of that region all failed, since an access under a chosen key needs the peer's identity.

## What is left

A machine that is lost before its ranks have opened the plug-in has no address to watch. If the command's own machine dies, nobody ends the ranks but their daemons' keepalives, or Slurm.
