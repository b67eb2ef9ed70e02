# Being told of a restart, and sessions that lapse

## The problem

An idle session is not probed, so an endpoint finds out that it has ended only by using it. Three defects had
that one cause. After `refresh()` had named a restarted rank, a receive got an unexpected message of the old incarnation,
and a send failed. A libfabric client inserted a peer again, and its first operations failed. And a send long after a
partition had healed failed, because the peer had given the session up meanwhile. The simulator had excused the last two
in so many words: "one message may be spent on finding out that an idle session is gone".

## Being told

| option | verdict |
|---|---|
| End the session when told. | Wrong. The new incarnation may have opened it already, and its sends would fail. A second `fi_av_insert` need not mean a restart either. |
| Put incarnations in the roster, and compare. | Serves `refresh` only: a libfabric address has no room for one. |
| Hide the peer's unexpected messages and hold new operations until the peer answers. | Never blocks, but touches matching, backpressure and every operation's failure, for a rare event. |
| **Ping, and return when it has ended.** | Chosen. It needs no state in matching and no change on the wire, and works alike on every transport. |

The ping is an empty read beyond the end of any region. If it is refused, the session is with an incarnation that was alive
after the call. If the session is replaced, messaging has dropped the old one's messages as it always did, and pings again,
since the replacement may itself be a delayed handshake of a dead incarnation. With no session there is nothing to ask,
and moving the peer's epoch on voids any handshake in flight; so 7,999 ranks that never spoke to the restarted one send it nothing.

The cost is that `AddressVector::restarted` waits: for a round trip, or for the peer timeout if nobody is there.

## Sessions that lapse

Nobody tells the application that its peer has given a session up. So a session whose peer has been silent for half of the
timeout is *dormant*: the first send asks for a grant before any record enters the stream. If the peer answers with a new
session of the same incarnation, the operations have not been touched, and move into it.
This costs one round trip after 4.25 s of silence, and 4 bytes for each peer.

**A receive that names the peer does not move.** At first it did, and a barrier deadlocked: its last message was dropped
with the session that the sender gave up, and the receive went on waiting in the next. An unsent request is the same as
one posted a moment later, but a receive depends on what the peer did in the old session, which we cannot know. The price
is one `session_reset` for a receive that is the first to use a session that the peer gave up. The tree exchange relies
on this: it injects, and never hears of a loss, because its receiver has posted a receive or its sender still awaits one.

**Only a fresh packet wakes a dormant session.** At first any packet did. The planted bug `trusts_dormant_session` showed how seldom the simulator came here: it was caught at
seed 3,768 of the 4,000 that it may try, and after some changes not at all. So every run without hubs now ends by letting one session lapse, and the bug is caught at seed 2.
That at once found a real defect, at seed 183: a late copy of an old packet woke the session, the next send went into it, and failed with `session_reset`. Now a packet must
bring new data, or echo something that we sent within the timeout.

Six seeds in 400,000 then showed two ways round that rule. In two, the late copy left the session dormant but let it take the [short path](short-path-udp.md), which
never asks for a grant. Now only a session that is awake is predicted. In four, the late packet was the *reset* with which the peer had given the session up, and it failed
a send that was posted 12 s after it was sent. Such a reset is now dropped while operations wait, as the network might have dropped it, and the handshake that follows moves them.
Moving them at the reset itself would have been quicker, but nothing would then have held them to the same incarnation.

Sending at once, and repeating in the new session what the peer says that it never took, would save that round trip. It
needs the peer to remember where each session ended, and messaging to take records back. It was not built.

Operations do not move to a new *incarnation* unless the application was told: they were meant for the old one.

## What ends with a session

A peer that came back with fewer adapters was still sent bulk at its old second port, where another user could alter it
and pass it on. The paths layer kept routes and adapter lists in two tables, by address, and neither heard of a session's
end. `PeerPaths` now owns both, and every session ends in `ActiveSessions::forget_session`, which wipes the peer's record.
Three ways in which the old incarnation could write to the new record are closed too: an adapter list names its session,
an echo from before the end moves nothing, and a relay forwards only to the address that names the destination, since its
own session with that peer may be the old one.

## The checks

In the simulator, some processes are told of each restart, and `P5-fresh` fences the old incarnation from then on. Ten
seconds after the last fault, every first send must succeed. The planted bugs `ignores_news_of_restart` and
`trusts_dormant_session` each put the old behaviour back, and are caught.

Between real processes, `sennit chaos idle` checks the same. Its worker uses only calls that cb1e891 had, and built on that commit it
fails all three checks.
