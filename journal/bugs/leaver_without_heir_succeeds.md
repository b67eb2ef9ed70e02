# A leaver whose files nobody could take exited with 0

**Found by** the model that wrote 2429bcc2, which listed it as a limit. All disks that stayed were full or read-only. The leaver logged that, and exited with 0, though its disk had the only files of its version.

**Cause.** The rule is that a leaver succeeds only if its files have reached a disk that stays, or no machine stays. `Bequests` had no result but "done". And ranks that left a team which went on took a failed flush for a successful one, so they passed nothing on.

**Fix.** `Bequests::check` throws an error of the `system` if some heir has failed and none has the version. A member first leaves as usual, so that the others are not disturbed, and its `recover` then throws. A spare's `join` throws. After a failed flush, the team's own files are passed on too.

**Limits.** An heir that dies counts as one that leaves, since a leaver cannot tell an exit on notice from a crash. A folder that the leaver cannot even list is only logged: it may be another user's.

**Cost.** The error also comes if the disks that stay have all parts between them, and none can take the leaver's. It says to keep the disk, which is then needless.

**Test.** The scenario of this name: full disks, read-only disks, a spare, and one rank of a team.
