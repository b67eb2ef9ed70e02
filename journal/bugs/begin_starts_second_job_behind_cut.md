# Behind a cut, a repeated `--begin` starts a second job

**Found by** the author of [the fix without a cut](begin_starts_second_job.md).

**Why no fix is possible.** Take two runs of the fresh machine. In one, no job of that name has ever run. In the other, one runs on machines whose packets cannot reach it. It has the same command and an empty disk in both, and receives nothing.
So it does the same in both. In the first it must begin, since all founders are its own and the spares' machines may come at any time. It therefore begins in the second too.

| way out | why not |
|---|---|
| Wait longer. | A cut can outlast any wait. |
| Ask the other machines. | The command names only the root, which is now this machine. |
| Begin only with a majority of `-n`. | A job could not start with less than half of its largest size. The running job may also have shrunk to less than the other half. |
| Keep the name in a shared store. | A job needs none. |

`--begin` is how the user gives the missing fact, and without it no second job begins.

**Test.** This is [a limit](../limits.md), and the scenario of this name tests what is safe.
