# A review of exits, and of two reviews' own changes

A reviewer who had not written the code attacked what [the review of collectives](review-collectives.md) and [that of messaging](review-core.md) had fixed or left.

## Found

| bug | class | state |
|---|---|---|
| [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md) | wrong answer | fixed |
| [exit_serves_freed_memory_in_calls](exit_serves_freed_memory_in_calls.md) | wrong answer | open |
| [exit_loses_inject_behind_write](exit_loses_inject_behind_write.md) | lost data | fixed |
| [worker_takes_coordinators_failure](worker_takes_coordinators_failure.md) | a loss that is not reported | fixed |
| [stray_outlives_killed_launcher](stray_outlives_killed_launcher.md) | a process that is left behind | fixed |

## Tried between real processes, and sound

**Filler and withdrawn sends.** The program of the scenario `exit_loses_inject_behind_write` posts 24 sends, writes and injects of up to 2 MiB, and exits, which zeroes or unmaps their memory. In 1,048 runs with the fixes above, no filler
reached a message or a region, and no inject was lost.

| runs | how |
|---|---|
| 300 | `shm` and `udp`, without faults |
| 300 | 10 to 15% loss: over `udp`, with encryption, and over `direct` |
| 80 | 5% loss, with a fifth of the packets overtaken; half with encryption |
| 30 | the same, through a relay |
| 160 | room for two unexpected messages, so that sends are held |
| 60 | packets of 600 bytes, a small buffer for reordering, and 25% loss |
| 70 | a forked child that exits first |
| 48 | a handler of 5 s |

By the source, filler is taken only within the record that is being read, and only once the client has been told. The short path marks none, but is off while the stream has bytes that have not left.

**The plug-in.** With a handler of 8 s its freed regions were refused, and its last inject arrived. An MPI rank whose handler slept for 12 s then got its receive, and finalized.
`sennit_disown_at_exit` was only read, and its check rerun.

**`remote_reads`.** An owner waited for the count, closed and overwrote its region, and closed its endpoint. All 200 reads of 8 bytes to 2 MB succeeded with the right bytes, over `shm` and over `udp` with 30% loss.
A read is counted when it has taken effect, as a write is. The count does not say that the reader has the reply.

**Stale frames.** With 1, 50 or 2,000 messages waiting through a pause of 6 s, the error came after 9.6 s. A sleeper whose neighbour sent after 1.5 to 12 s, and at once paused for 4.8 s, gave up nobody.

**Vacant addresses.** A successor that started 1 to 12 s after an orderly close was reached. When it then stopped, it was reported as unreachable, and not as closed.

**The report of `close`** was only read. A second `close` may count a loss twice if another thread's flush has ended in between. It never counts too few.

## Changed tests

| test | verdict |
|---|---|
| the scenario `notices_grow_without_bound` | Stricter. The notice has the same size, and the check demands that the flood was taken in. |
| the driver in `tests/job/collectives/faults_test.cpp` | As strict. No limit or seed changed, and the new switches are off in the old tests. |
| `tests/security/victim.cpp` | As strict. One empty read is added, and the limit is the same. |
| `passes_held_messages.bug`, `halved_deadline.bug` | The same mutations, with the same checkers. |
| `JumboPath.*` | As strict. Every old step remains, and `hopeless` is demanded once time has run out. |
| `PausedPeer.IsSentNoMorePacketsThanWithoutPathsAndKeepsItsPath` | As strict. Trials are told apart in another way, and both limits are the same. |
| `Watch.OnlyTimeThatWeWereAwakeCountsAgainstAPeer` | Rightly replaced. After a long pause a peer gets 5 to 6 s and no longer 7 to 8, which still outlasts an outage that must fail nothing. |
| `tests/lifetimes/scene.cpp` | As strict. Two pieces of code became members, unchanged. |
