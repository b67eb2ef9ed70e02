# A true record under Slurm

## The problem

An independent study of 9eaccee6, made by a model, ran surviving jobs under Slurm 22.05 with plain `srun`. Their results were right, and Slurm's record was not.

| event | Slurm's record then | with `sennit batch` |
|---|---|---|
| One rank killed, and the job finishes | FAILED 137 | COMPLETED |
| A node lost, without `--no-kill` | requeued, after the job had printed its result | COMPLETED |
| The batch host lost, with `--no-kill` | still RUNNING 70 s later | requeued, then COMPLETED |
| Notice to all ranks | COMPLETED after 28 of 120 shots | requeued, then COMPLETED |

The last column is from the scenarios in `tests/tools/batch`, on a real Slurm with four nodes. Each compares the farm's image, bit for bit, with a sum made without the library.

## The decision

The script is one line, and the logic is a command, `sennit batch`, since a script that is copied gets no fixes. It has three parts.

- **Each task is a `sennit run` of one rank.** Slurm's binding of cores and devices then stays as the user gave it, and restarts and proofs of exit come for nothing. The task reads its rank's record, and announces the end on standard error.
- **The script's process judges.** The job has finished once every member of its last view has exited with 0. One such member is not enough, since another may fail while it writes the result. The ranks that the job went on without do not count.
  A rank that waits without end for replacements notes how many ranks it needs, so that a job with fewer tasks left is ended at once. No timer could do that, since `recover` also waits for ranks that are still computing.
- **A guard on each node asks Slurm whether the batch host is still the job's,** and requeues the job if not. Node i asks every i fifths of `SlurmdTimeout`. With the default that is one question in 8 s from 1,000 nodes (computed).

| option | verdict |
|---|---|
| Take srun's status | It is the highest of all tasks, so a survived crash hides the success. |
| Leave `--no-kill` out, so that Slurm requeues by itself | Any lost node then costs the run, and the wait in the queue. |
| Let the guards requeue when the batch host falls silent to them | It would be 300 s quicker, but a node that was itself cut off would requeue a sound job when it came back. The ranks work and save meanwhile, so little is lost. |
| `RequeueExit=75` | Only an administrator can set it. |
| One `sennit run` for each node | It would put all of a node's ranks into one task, and so lose the binding. |
| Keep `SENNIT_MAY_START_FRESH` on a requeue, as Slurm does | A run on nodes that lack the folder would begin again without a word. The price of removing it is that a job which is requeued before its first save fails, and says why. |

## The farm

Each rank saves its own sum together with marks for the shots in it, so a part that is inherited or restored can count no shot twice. Only the marks are reduced in a round, and the image once.
A round is a time and not a number of shots, so that uneven shots cost at most one shot's wait. farm.cpp needs no rounds, but is four times as long.

## A trial by the manual

A model that had read only the manual submitted the farm as an ordinary user, on four nodes of two tasks. A crash, a lost node, a lost batch host and a real time limit each gave the right image and record.
With the source it then found these, which are fixed.

| case | before | now |
|---|---|---|
| A team waits without end for a rank that has failed for good. | RUNNING, since the other teams' tasks counted as replacements | FAILED |
| A rank is killed inside `finish`, after the others have agreed. | FAILED, and the others were killed as they wrote the result, with a false reason | requeued, then COMPLETED |
| The user's shell has `SQUEUE_FORMAT` and filters for `squeue`. | FAILED 75 on notice | requeued |
| A job of an array, or a requeued one, has submitted this one. | It took that job's number or count for its own, and was FAILED. | requeued |

COMPLETED would be wrong in the second case, since nobody knows what the dead rank had left to do.

## Wrong guesses, and what is left

- Three trials ended as FAILED without output in their second run. The test had released the job within the second of its requeue, and Slurm's nodes then refuse it as revoked.
- A process that has notice as its job finishes still exits with 75 if its machine's own disk has files, since that status is the only word that the disk must be kept. `sennit batch` knows that the job has finished, and gives 0.
- A batch host that is lost before the guards have started, in the job's first second, still leaves the job RUNNING. The program has not begun by then.
- A job under ULFM that had gone on without a node was killed, and requeued, once Slurm found that node down: its daemons are one step, which Open MPI starts without `--no-kill`. `sennit mpirun` now adds that.
- A batch host that came back while its earlier run still lived was given the next run, and Slurm held the job as `launch failed`. That was seen once, with the hold of two minutes cut short, and was not traced.
- Only Slurm 22.05 was tried, and without cgroups or accounting.
