# What holds state about a peer, and what ends it

## The problem

Of 19 defects reproduced at 029b97a, several were something of an old session that outlived it: a stripe, a receive, a message
that Python had put back, a port. Each feature had been tested alone, and each ending had been tested on plain messages.
Nothing tested where they cross. [restarts.md](restarts.md) has the mends for the first two.

## The table

Every cell names a test in `tests/lifetimes`. It builds the state up between real endpoints, checks that it is there, and brings the
ending about. Then it checks that pending operations have failed, that nothing of the old session shows in the next, and that the
next works. A fork must end nothing, so that column checks that the state is still there and still works.

| | failure | restart | new epoch | fork | close | suspend |
|---|---|---|---|---|---|---|
| paths | `Lifetimes.AChosenPathEndsWithItsSession/Failure` | `Lifetimes.AChosenPathEndsWithItsSession/Restart` | `Lifetimes.AChosenPathEndsWithItsSession/Epoch` | `Lifetimes.AChosenPathEndsWithItsSession/Fork` | `Lifetimes.AChosenPathEndsWithItsSession/Close` | `Lifetimes.AChosenPathEndsWithItsSession/Suspend` |
| stripes | `Lifetimes.StripingEndsWithItsSession/Failure` | `Lifetimes.StripingEndsWithItsSession/Restart` | `Lifetimes.StripingEndsWithItsSession/Epoch` | `Lifetimes.StripingEndsWithItsSession/Fork` | `Lifetimes.StripingEndsWithItsSession/Close` | `Lifetimes.StripingEndsWithItsSession/Suspend` |
| relays | `Lifetimes.ADetourEndsWithItsSession/Failure` | `Lifetimes.ADetourEndsWithItsSession/Restart` | `Lifetimes.ADetourEndsWithItsSession/Epoch` | `Lifetimes.ADetourEndsWithItsSession/Fork` | `Lifetimes.ADetourEndsWithItsSession/Close` | `Lifetimes.ADetourEndsWithItsSession/Suspend` |
| grants | `Lifetimes.AGrantEndsWithItsSession/Failure` | `Lifetimes.AGrantEndsWithItsSession/Restart` | `Lifetimes.AGrantEndsWithItsSession/Epoch` | `Lifetimes.AGrantEndsWithItsSession/Fork` | `Lifetimes.AGrantEndsWithItsSession/Close` | `Lifetimes.AGrantEndsWithItsSession/Suspend` |
| unexpected messages | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Failure` | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Restart` | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Epoch` | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Fork` | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Close` | `Lifetimes.UnexpectedMessagesEndWithTheirSession/Suspend` |
| collectives | `Lifetimes.APendingCollectiveEndsWithItsSession/Failure` | `Lifetimes.APendingCollectiveEndsWithItsSession/Restart` | `Lifetimes.APendingCollectiveEndsWithItsSession/Epoch` | `Lifetimes.APendingCollectiveEndsWithItsSession/Fork` | `Lifetimes.APendingCollectiveEndsWithItsSession/Close` | `Lifetimes.APendingCollectiveEndsWithItsSession/Suspend` |
| requests | `Lifetimes.RequestsEndWithTheirSession/Failure` | `Lifetimes.RequestsEndWithTheirSession/Restart` | `Lifetimes.RequestsEndWithTheirSession/Epoch` | `Lifetimes.RequestsEndWithTheirSession/Fork` | `Lifetimes.RequestsEndWithTheirSession/Close` | `Lifetimes.RequestsEndWithTheirSession/Suspend` |
| checkpoints | `CheckpointLifetimes.AFailureAbandonsTheSaveUnderWay` | `CheckpointLifetimes.ARestartAbandonsTheSaveUnderWay` | `CheckpointLifetimes.ANewEpochAbandonsTheSaveUnderWay` | `CheckpointLifetimes.AForkDoesNotDisturbTheSaveUnderWay` | `CheckpointLifetimes.ClosingOnOneRankLeavesTheLastVersionRestorable` | `CheckpointLifetimes.ASuspendedRankCannotRestoreAStaleVersion` |
| C | `BindingLifetimes.NothingInCOutlivesItsSession/Failure_udp` | `BindingLifetimes.NothingInCOutlivesItsSession/Restart_udp` | `BindingsAcrossAnEpoch.NothingInCOutlivesItsEpoch` | `BindingLifetimes.NothingInCOutlivesItsSession/Fork_udp` | `BindingLifetimes.NothingInCOutlivesItsSession/Close_udp` | `BindingLifetimes.NothingInCOutlivesItsSession/Suspend_udp` |
| Python | `BindingLifetimes.NothingInPythonOutlivesItsSession/Failure_udp` | `BindingLifetimes.NothingInPythonOutlivesItsSession/Restart_udp` | `BindingsAcrossAnEpoch.NothingInPythonOutlivesItsEpoch` | `BindingLifetimes.NothingInPythonOutlivesItsSession/Fork_udp` | `BindingLifetimes.NothingInPythonOutlivesItsSession/Close_udp` | `BindingLifetimes.NothingInPythonOutlivesItsSession/Suspend_udp` |
| libfabric | `BindingLifetimes.NothingInLibfabricOutlivesItsSession/Failure_udp` | `BindingLifetimes.NothingInLibfabricOutlivesItsSession/Restart_udp` | `BindingsAcrossAnEpoch.NothingInLibfabricOutlivesItsEndpoint` | `BindingLifetimes.NothingInLibfabricOutlivesItsSession/Fork_udp` | `BindingLifetimes.NothingInLibfabricOutlivesItsSession/Close_udp` | `BindingLifetimes.NothingInLibfabricOutlivesItsSession/Suspend_udp` |

In a *failure* the peer is silent until it is given up, and comes back as the same incarnation. In a *suspend* it is the holder that
stands still, so that it wakes believing in a session which its peer has given up. In a *close* the peer closes. The bindings' tests also
run over shared memory, as `_shm`. The first seven rows run over datagrams only, since they need a network that drops chosen packets.
libfabric has no epochs, so its cell reopens both endpoints at their addresses. `Table.EveryCellOfTheJournalsLifetimeTableNamesATest` keeps this page true.

Two planted bugs show that the cells can fail. With paths that ignore a session's end, all 12 cells of the first three rows under failure,
restart, close and suspend failed. With unexpected messages that are not purged, those four columns failed in their row and in each binding's.

New state about a peer gets a row, which is one `TEST_P` in `library_test.cpp`.

## Who owns what

| state | owner | ended by |
|---|---|---|
| adapters, routes, detours, stripes | `paths::PeerPaths` | `ActiveSessions::forget_session` |
| streams, loss recovery, grants, reordered data | `ActiveSession` | the same |
| requests, receives, unexpected messages, backpressure, remote accesses under way | `messaging::PeerState` | `Messenger::session_ended` |
| rings, loans, a copy that is being asked for | `shm::Session` | its destruction |
| a checkpoint's group, placement and unfinished save | `Epoch` in `checkpoint.cpp` | its first call in another epoch; only the copies stay, and the next vote drops a stale one |
| all of these, for a new epoch | `fabric::Stack` | its destruction; only the sockets stay |

Collectives hold nothing about a peer but posted operations, and a group that has failed stays failed. One thing crosses from a
session to the next on purpose: a request that has not left yet, when the same incarnation replaces a dormant session.

A guess that was wrong: the tree exchange injects its messages and never hears of a loss, so we suspected a hang where the receiver
comes to the call only after the cut. It was changed to buffered sends, and changed back when a test of every pair could not make the old
code hang: whoever injects is still waiting for a message from the same peer, or else knows that the peer's receive is posted.

## How long a close lingers

An outage of less than 5 s must fail nothing, and that includes one that begins just before a process leaves.

| way out | waits for at most | |
|---|---|---|
| `Endpoint::close`, and the bindings' | 10 s | |
| the plug-in, at `exit` | 10 s | It was 2 s, which lost an inject to a receiver that was paused for 4 s. |
| the collectives, when a job ends | 10 s | It was 0.5 s if any call or notice was pending, which lost the last message of a barrier that had succeeded. The price is that a rank whose group has failed may take until the peer timeout to leave. |
| the FINs of a session | 16 round trips | They leave only once the peer has all of our stream, so no operation depends on them. |
| a relay | 1 s | Its users find another, or else have no path at all. |

## Memory that cross-memory attach cannot read

A refused read used to end the session, and the next one tried again. The sender cannot know beforehand without a system call for each
payload, and even that would miss a process that turns undumpable. So the reader asks for a copy when a read fails. The bounce pool
cannot carry it, since frames behind the unread one may hold every block, so each side of a session has 8 KiB of spill. With 32 KiB the
memory of 64 processes in all-to-all went over its budget, to 5.2 MiB each.
