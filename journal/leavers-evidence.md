# A leaver succeeds only on evidence

## The problem

A machine with notice takes its disk away. Until 9eaccee6 its process worked out from signs whether that was safe, and an independent study of that commit, made by a model, found five ways in which the signs lied while the process exited with 0.

| the guess | what it missed |
|---|---|
| After a flush in `resize`, the team's whole folder is safe. | A checkpoint that is closed, or not yet restored, is not flushed. With no fault at all, the next job got `data_lost`, or was told that nothing had been saved. |
| The version to give is the latest that this disk commits, and an heir with a later one needs nothing. | After a power cut amid a commit, the later version's parts lie uncommitted on the leaver's disk. Neither version was left whole. |
| An heir that has a file of that name has the part. | The file was torn, and the good copy left. |
| A process that knows no folder has no files. | A spare learned of folders only when a restore or a write asked it, and its restart had forgotten them. |
| If no heir has failed, all is well. | No heir had been found, since a new leader had no list of the paused spares. That showed in 5 of 5 runs. |

## The rule

Before a machine may go, the code of a restore must find each checkpoint in the job's folders whole on the disks that stay. `recovery/settlement.hpp` has the steps, and is the only place that lets a folder go.
`TwoLevelRestore` itself runs in the leaver, as a job of one rank with no disk that borrows the heirs'. So a refusal that a restore gains later is also a reason to keep a disk.

## Options

| question | options | choice |
|---|---|---|
| Where are the parts read? | In the leaver, as a restore does; or by each heir. | By each heir, with the reader of a restore. Otherwise every leaver would pull the whole checkpoint through one link and into one process. |
| Who gives a part that only another leaver has? | Each leaver fetches it; or it waits. | It waits, for as long as the heirs are receiving and a peer timeout more. Fetching multiplies the traffic by the number of leavers. |
| How is a shared folder told? | By its files' names, as before; by reading it; or by a probe. | By an empty file that the leaver makes and an heir sees. Names were one of the guesses, and reading would have every machine read the whole checkpoint from the file server. |
| Which process of a machine does the work? | The team's lowest rank, leaving other teams' folders out; or the last to begin leaving. | The last, for all folders. My first design kept the lowest rank and also let a process defer to a neighbour that had not begun. Three processes could then defer in a circle. An order by the machine's clock has no circle. |
| How do spares learn the folders? | In the view; or by asking. | By a greeting, at enlisting, at admission and again at leaving. The view changes only with an epoch, and a checkpoint may be made at any time. |
| Which heir stands in for the disk in a later job's count of the disks? | Each heir; or one. | One. With two, two jobs that share no disk could each have a quorum. |
| One service with `list`, `read` and `put` for loans, bequests and copies in memory? | All three; or the first two. | A leaver now lists, reads and marks through the lenders' service. Large files keep their own questions, and copies in memory their own protocol, since merging those would not have shortened the rule. |

Two cases need less than wholeness. A disk with only marks could make no version whole, so it need only pass those on. And if a team commits a later version while the leaver looks, and the leaver has no file of that, the disks that wrote it answer for it. Without this the leaver could chase a fast writer for ever.
One case needs more. If the stayers have each part once but none could take a further copy, the leaver still fails, as it did before, since the version would have lost its protection.

## What went wrong on the way

- At first every leaving process greeted every other, so a job that left as a whole would have opened a session between each pair of ranks. A process now asks its own machine's first, one at a time, and most are relieved by that.
- The first scenario of chained leavers demanded that nobody is ever told to keep a disk. But if all members leave, the job may end before a spare has finished, and that spare is rightly told so.

## Three successes without evidence that a review found

Each has a scenario, in which the first version of the rule exited with 0.

| scenario | what was wrong | options | choice |
|---|---|---|---|
| `spare_leaves_before_folder_is_named` | A spare waited only through the job's first quarter of a peer timeout, and then took a job that was still loading its data for one without folders. | A longer time; status 75 after a peer timeout; a list of folders on each machine; or waiting for the members. | It waits until a member has named a folder or begun its work. Any time is a guess, and 75 would fail jobs that have no folder. A list would lack what earlier releases or other containers wrote, and have other jobs' folders. In a job that never saves, asks for notice or recovers, such a spare now stays to the end. |
| `spare_leaves_with_files_under_own_path` | A spare's program has not run, so it looked only under the members' paths. | Rehearse a restore for every spare; or doubt only where paths are seen to differ. | The second, with status 75. The first would read the whole checkpoint for each spare that has no file. |
| `job_finishes_before_leaver` | The process only logged that its disk must be kept. | Settle within `finish`; or status 75. | 75, unless its last roll found one disk on several machines. A write may still be under way in `finish`, so a rehearsal there would prove too little. |

## Costs and limits

- Each heir reads its files of the latest version once for each leaving machine. An ordinary `resize` used to read nothing after its flush. That has been tried with parts of 2.5 MB on four machines, and not at scale.
- A leaver asks every machine of the job about every checkpoint on its disk, with a thread for each.
- A folder that is first named after a machine has left cannot have been settled. Its tokens have gone with that disk, so a job that lacks too many is refused.
- If all members have one path for a folder, a spare takes that for its own. Files under another path leave with it, and the job could not have read them either.
- A spare with notice that reaches no member has no evidence, so it ends as an unfinished job does, even if the job has no folder.
- A power cut, or the heir's own notice, in the moment in which the tokens move loses them. The leaver then does not succeed, and a later job may need the word on missing disks.
- A process with notice whose job finishes first exits with 75 even if the other disks would have sufficed, and on one machine even if the folder is on a file server.
