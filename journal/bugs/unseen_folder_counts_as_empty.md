# A folder that could not be seen counted as empty

**Found by** a model's reading of a86206d6. Each case was then shown with real jobs.

**Cause.** The rule is that what could not be seen is not absent. Every place that turns an error of the file system into an empty result was read again.

| how it showed | fix | scenario |
|---|---|---|
| A folder behind a link to an unmounted disk gave "nothing saved". `verify` passed over such links. | `KernelFileSystem` calls a folder missing only if no link on the way dangles. | `dangling_link_gives_nothing_saved` |
| One unreadable `team-N`, or a folder that may not be listed, let a job leave further teams' work out. | A team with a sign counts unless it is seen to have no version. Without the right to list, the signs are opened by name, up to the first gap. Any other error is the disk's. | `unreadable_team_is_left_out` |
| `verify` passed another user's folder, which a restore refuses. | It enters the folders by the restore's own code. | `verify_passes_foreign_folder` |

An empty mount point still looks like [a new disk](../unseen-disks.md#what-no-job-can-know).
