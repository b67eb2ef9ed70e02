#!/bin/bash
# A Slurm job that goes on through crashes, lost nodes and time limits. docs/slurm.md explains it.
#
#     sbatch --nodes=3-4 --ntasks-per-node=8 --time=8:00:00 survive.sbatch PROGRAM [ARGUMENT...]
#     sbatch --nodes=3-4 --ntasks-per-node=8 --time=8:00:00 survive.sbatch --mpi PROGRAM [ARGUMENT...]
#
# Keep the job when a node is lost, let it be requeued, and keep the output of its earlier runs.
#SBATCH --no-kill --requeue --open-mode=append
# Give notice five minutes before the time limit. The program must have saved and left by then.
#SBATCH --signal=B:TERM@300

exec sennit batch "$@"
