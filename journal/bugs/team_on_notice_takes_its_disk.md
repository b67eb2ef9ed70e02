# A team that left on notice took its only files with it

**Found by** an independent test of a86206d6, made by a model. A whole team flushed to its own disks, exited with 0 and was taken away, while the others ran on. A later job got `data_lost` for it.

**Cause.** The rule is that nobody leaves on notice with files that the machines which stay lack. Only `resize` saw to that, by a flush to the team's ranks that stay. A whole team has none, nor have [all members beside waiting spares](folder_keeps_state_from_spares.md). [A rank in `recover`](notice_in_recover_takes_disks_copies.md) and [a spare](spares_on_notice_take_only_version.md) can make no collective.

**Fix.** Every way of leaving now passes `Survival::hand_disk_on`. A thread copies the latest version's files of each checkpoint on that disk to `copies` + 1 other machines, through their monitors. That includes what it has inherited from earlier leavers. An heir takes only what it lacks, so a shared folder costs only a listing. An heir looks for its own notice after each file is in place, and refuses if it has one, so two leavers cannot each rely on the other.

| option | why not |
|---|---|
| Give the leavers an error. | The work would still be lost, and a shared folder needs none. |
| Send the copies from memory. | A spare has none, and after a failure they may be of a version that no disk commits. |

**Cost.** The leaver waits for the copying, and for up to a peer timeout for each member that is silent.

**Limits.** If no heir can take the files, as on full disks, [the leaver gets an error](leaver_without_heir_succeeds.md). A spare does not know `copies`, and gives its files to two machines. The files are not checked on the way.

**Test.** The scenario of this name.
