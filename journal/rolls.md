# A history begins only on the user's word

## The problem

Four known bugs lost confirmed data with no error. A job on none of the earlier machines found nothing saved. So did one whose folder had another path. A job with one stale disk restored an older version. A job that
had begun afresh in that way could later replace the true history. [unseen-disks.md](unseen-disks.md#what-no-job-can-know) showed that each case has an innocent twin with the same bytes and options, and left them open.
`restore` in a larger job was [the same kind](bugs/further_ranks_restore_nothing.md).

An independent study of 9eaccee6, made by a model, drew the other conclusion: the twins must differ in their options. It proposed an error by default, a word for a first job, and a majority of the disks that wrote a version.
Its price was that a job on two machines needs a word after losing one disk. It had not tried that.

## The rule

[The format](../docs/internals/checkpoint-format.md#rolls) has it in full. Each epoch begins with a *roll*, which gives each disk one token. A new job needs a quorum of the tokens. A job writes only once its own roll stands beside
so many of the old tokens that the rest are no quorum. A leaver moves its tokens to an heir.

| option | verdict |
|---|---|
| Infer the disks from the files that are there, with no new format. | A part does not say how many disks there were, and an heir's or a mended copy looks like the original. |
| Count the disks of each write. | A commit may reach some disks before the old ones are marked. A later job with just those then misses what a third job has confirmed. Avoiding that takes a vote with the lenders in every write. |
| One roll for each epoch, before any write. | Chosen. The disks change only between epochs. All is in the names of empty files, so a listing suffices, also of a borrowed disk. |
| A quorum of more than half. | With three machines and two copies, a job that lost two could flush nothing until it was restarted with a word, which would cost its memory. |
| More than half, and more than `copies`. | Chosen. A running job may lose `copies` machines, and the word is asked at a launch, when the user can give it. |
| Let a job that has lost more write anyway, with a warning. | A job on the lost machines would then restore an older version, so `flush` would lie. It fails instead, and saves in memory go on. |
| Call the roll within the first save of each epoch. | Built first. It syncs, so a stalled disk then blocked saves in memory, as `stalled_disk_blocks_restore_from_memory` showed. The writer's thread calls it now. |
| Show every roll to the lenders. | Finding them waits up to 2 s for spares, in each recovery. They take part only if the job's own disks have too few tokens. |
| A leaver only marks its disk as stale. | If most machines leave, as a spot market makes them, the rest would have no quorum. The tokens move instead. |
| Count the spares' disks too. | A job that was run again without its spares would need a word. |

At first a new name or team in an old folder needed no word if no disk had its *sign*. [That guess was wrong](bugs/untold_team_passes_for_new.md), so each needs its own, for which a team may give `teams_redo_lost_work`.
A sign now refuses `may_start_fresh` alone, which protects a checkpoint that always gives it. Every roll copies all signs to its own disks, so they outlive the machines of a checkpoint that stays closed.

The rule replaced two guesses in the survey: how many unreadable disks may be spared, and whether absent machines may have a later version.

## The model

[rolls.pml](rolls.pml) was checked with Spin before the roll call was built. Jobs follow each other on any disks, as members or lenders, and change them freely between epochs. The power may fail after any step, and a leaver may be cut off.
It asserts that no job gets an older version or nothing, and that a job with all disks needs no word.

| disks | rolls | leavers | states | violations |
|---|---|---|---|---|
| 3 | 3 | 0 | 28,635,762 | 0 |
| 3 | 2 | 1 | 11,215,878 | 0 |
| 2 | 3 | 1 | 4,193,544 | 0 |

Each search was complete, with one copy. Three disks and three rolls with a leaver did not finish in the time given. Each of the ten parts of the rule that `WITHOUT` leaves out gave a violation.

It showed two wrong guesses.

1. **"A roll can say that its job had no version, so a later job with its quorum may begin without a word."** A first job may die after showing its roll on some disks, which then pass for an empty history although another has begun elsewhere.
   Finding no version therefore always needs the word.
2. **"A job's first roll need count only the rolls that it then sees."** The job may lose, between its restore and its first save, the only disk that showed some roll. A commit of that roll could later outrank its own. It now remembers how many its restore has counted.

`sennit sim power-cuts` runs the shipped code, and now lets jobs lack machines. It found that a rival's tidying made a roll call blame the disk, and that a commit which a takeover had given up made it blame a rival.

## Limits

- A word that is given where it is not true does what it says. Two first jobs on different disks begin two histories, and a job that finds both is refused.
- A copy of a disk counts as that disk. If most disks are put back to an earlier state, a job restores that state, as from a backup.
- A version of formats 1 to 3 has no roll. It needs more than half of the job's own disks instead, which [cannot expose a stale disk that is alone](limits.md#a-stale-disk-of-an-earlier-release).
- A power cut in the moment in which a leaver's tokens are on neither disk loses them. The next job may then need `may_lack_disks`.
- A job that restores from the only disk of a roll, and loses that machine before its first save, needs `may_lack_disks` to flush. A later job on that disk would otherwise miss its work.
- A job that only restores and flushes calls no roll, since it must not take the folder from a writer. A disk that it mends has no token.
- The model has one job at a time. Two that run at once are only in the simulator, which has no lenders.
