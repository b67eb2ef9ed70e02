# The ways of leaving a job

A rank that returns from `main` destroys its regions, then its job, and only then shows its status. Each of the first two steps used to guess the third, and each guess had a bug:
[lost data](bugs/return_1_gives_readers_bad_key.md), [endless recoveries](bugs/closed_region_recovers_for_ever.md), [a hang](bugs/return_1_hangs_surviving_job.md) and [a false success](bugs/destructor_swallows_failed_finish.md).
The rule now is that an answer which depends on how a rank ends waits until that shows. Only the chosen options were built.

## A closed region

| option | why not |
|---|---|
| `revoked` until the owner's next call, and `bad_key` after it | A reader that races with an ordinary closing would now and then get a `PeerFailed`. |
| Hold the refusal without a limit | The owner may wait for the reader outside the library. |
| Hold it for a while, and then give `bad_key` | A slow destructor would still lose the checkpoint. |
| **Hold it for half the peer timeout, and then give `revoked` once, if the program can recover** | Chosen. A wrong answer then costs one recovery, which also proves that the owner lives. |

A destructor of the program's own may wait in the library, between the region's and the job's. So where the program can recover, [a wait does not count as going on](bugs/waiting_destructor_gives_readers_bad_key.md).

## A job that is destroyed before `finish`

| option | why not |
|---|---|
| Count it as a failure | Programs rely on the destructor's `finish`. |
| Revoke after a while | A worker may be done long before the others. |
| Always leave the wait to the exit | Code after the job, such as the merging of the ranks' files, would silently run too early. |
| **Leave it to the exit only if another rank still waits in the library** | Chosen. The leaver floods a question after half the peer timeout, and any such rank floods the answer. |

## Lent memory during an exit

Nothing was built for either half at first. [The page on limits](limits.md#lent-memory-during-an-exit) says what was later.

- A handler that frees lent memory and then waits in the library makes the same calls as one that keeps it and needs it served. [No fix is possible](bugs/exit_serves_freed_memory_in_calls.md).
- The stack of `main` is dead from its `return`, before any code of the library can run, and another thread may be copying just then. Wrapping `__libc_start_main` would shorten that time, but not end it.
  Only refusing all buffers on that stack would. The destructor of a younger `thread_local` object makes the time longer.

## The table

The scenario `ways_of_leaving` runs 13 ways of three languages against four kinds of job, before `finish` and after it.
