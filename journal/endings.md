# How a job's end becomes an exit status

## The problem

An independent study of 9eaccee6, made by a model, found that a job whose ranks all left on notice exited with 0. Under Slurm 22.05, `scancel --signal=TERM` left a migration `COMPLETED`
after 28 of its 120 shots, and nothing requeued it. Three known bugs of teams had the same shape: a job ended with 0 although a team had crashed, had left with its state in memory, or had never been formed to read its folder.

All four had one cause. The membership knew a single way to end, and each process guessed from its own situation what that end meant. A spare, which has no situation, always said 0.

## The decision

The change that ends a job now carries one of four *endings*, on which the members agree as on any other change: `finished`, `suspended`, `unsaved` or `lacks_team`. Spares get it with the view, or from a contact point.
One function, `note_job_end`, turns it into an exit status, a note for the launcher and an error. `suspended` is status 75, which is `EX_TEMPFAIL`, and which Slurm's `RequeueExit` and Kubernetes' `podFailurePolicy` can both match.

| option | verdict |
|---|---|
| Only a flag in `Recovery`, for the program to turn into a status | Every program that follows the earlier guide would go on returning 0. So an exit handler replaces the 0, and `Job::exit_status` tells. |
| `sennit run` gives 75 whenever it has passed notice on | It would be wrong for a machine that leaves a job which goes on, and no help under `srun`. |
| Each process judges from its last view | The spares of a job that had lost its state would say 75, and Slurm, which takes the highest status, would hide the members' 1. |
| A leaver waits to see whether the job outlives it | No wait is long enough, and its machine is about to go. So an early leaver says 0, and the job's status is that of its last ranks. |
| 75 only if a `Checkpoint` has a version | A program may save to files of its own. The library fails the job only for a loss that it can see, which is a checkpoint without a folder. |

## Teams

Earlier pages argued that no rule can refuse the three programs and allow the farm, since they make the same calls. That showed only that the interface lacked an argument. `teams_redo_lost_work` is that argument.
Without it, each member that wishes to finish also votes on whether every berth has a team: each that the job has made, and each in whose folder a restore has seen a version. The vote is taken anew in each view,
so a successor that comes in time cures it. The error is no `PeerFailed`, and so nobody recovers or waits for a restart, which was the obstacle to the earlier attempts.

## What it costs, and what was left out

- A report grows by four bytes, and there is no further message or round.
- A team that failures have formed beyond the job's usual number leaves a folder that the same command cannot read again. That run is now refused, unless its teams redo lost work.
- If one team is in `finish` while another leaves on notice with its state on disk, the job fails, where 75 would be kinder. That would need the finished teams to flush, and to be told by something other than `finish`. Running the job again goes on from the folders all the same.
- A spare that has notice leaves at once, with 0, before the job's end is known.
