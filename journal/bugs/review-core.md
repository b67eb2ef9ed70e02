# The review of messaging, liveness and paths

A reviewer who had not written the code tried to break these fixes, and checked the tests that they changed.

## Found

| bug | class | |
|---|---|---|
| [close_is_clean_for_lost_inject](close_is_clean_for_lost_inject.md) | a loss that is not reported | fixed |
| [stale_frame_renews_deadline](stale_frame_renews_deadline.md) | late error | fixed |
| [closed_peer_reported_unreachable](closed_peer_reported_unreachable.md) | untrue report | fixed |
| [rare_probes_delay_error](rare_probes_delay_error.md) | late error | fixed later |

## Tried between real processes, and sound

- 400,000 mixed reads, fetching atomics and writes, up to 200 at once, of memory that its owner kept changing: over `shm`, `udp` and `direct`, with up to 10% loss, with encryption, and on sparse
  regions. None took effect out of order, and `remote_reads` was exact. An atomic that waits behind a read to a stopped peer does not spin.
- Own pauses of 2 to 8 s, early and late in a deadline; a pair suspended for 10 and 30 s that wakes 4 s apart; two pauses of 4.5 s in turn, at five phases. Each over `shm` and `udp`.
- Paths that pass at most 100, 520, 545 and 600 bytes, beside a relay, at first contact and later, with and without encryption.
- Partitions of 9 and 12 s, in each direction and in both, after which either side sends at once.
- `setuid` on either side or both, before and after they meet, with messages of 4 MiB.

`MatchingFuzz.*` also passed 45,000 runs with half of all messages and receives untagged, which is what the two watermarks need.
The 61 tests of waits, cancellation, room, turns, deadlines and shared-memory sessions each passed five times, eight at once on two busy cores.

## Read, and left as it is

- A thread that flushes only for others gets a failure only if no other flush took it first. The program has then been told once, as `flush` documents, and the poster still is by its own `flush` or `close`. [That was changed later](worker_takes_coordinators_failure.md).
- Other records may now overtake control messages. Those keep their order among themselves, and candidates and the lack of one are both records, so backpressure is not affected.
- A short reply, or one in shared memory, is counted in `remote_reads` when it leaves. The read has taken effect by then.
- A collective's send to a peer that has closed needs no proof, as for one that has exited. If that peer refused the message, the outcome is `did_not_happen`, and the call still fails.

## Changed tests

| test | verdict |
|---|---|
| `tests/security/victim.cpp` | As strict. The limit is the same, and the first measurement is now taken at rest too. |
| `passes_held_messages.bug`, `halved_deadline.bug` | The same mutations, of lines that were rewritten. The same checkers catch both. |
| `JumboPath.*` | As strict. `hopeless` was acted on only once time had run out, which the test now says itself. |
| `PausedPeer.IsSentNoMorePacketsThanWithoutPathsAndKeepsItsPath` | As strict. No packet is all zeros, so the same ones are counted. Its limit on trials is in packets, and each is now 512 bytes. |
| `Watch.OnlyTimeThatWeWereAwakeCountsAgainstAPeer` | Rightly replaced: it demanded the late error. Its successors bound the wait from both sides. |
