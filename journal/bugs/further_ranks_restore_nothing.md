# A job of another shape restores less than its program may think

**Found by** an independent reading of c69290e7's documents, made by a model. In a larger job, `restore` succeeds on the further ranks and leaves their buffers unchanged. A job with fewer teams leaves the other teams' folders unread.

**Why it stays.** The guide's recipe for growing relies on the first. Its added ranks pass buffers, never look at `part`, and keep their first values. A program that forgets those ranks makes exactly the same calls, so no rule can refuse one and not the other. Only Fortran can tell, by its optional argument, and does refuse.

| option | why not |
|---|---|
| Give the further ranks part 0. | The recipe would count that rank's work twice. |
| Make the result false there. | The ranks would take different branches, and those that start afresh may make collectives. |
| Refuse a folder with more teams. | Teams may form hours later from spares, and a job that only reads the first team's result is legal. Nothing in those folders is changed or removed. |

**Tests.** `further_ranks_restore_nothing` and `further_teams_are_not_restored`, which are expected to fail.
