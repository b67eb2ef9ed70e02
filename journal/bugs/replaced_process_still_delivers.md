# A process that was paused and replaced still delivered messages and atomics

**How it showed.** A worker was stopped, given up and replaced at another port, and the server called `restarted`. The old worker woke and tried again. Its atomic was applied
and its message filled a receive from any peer, over `shm` and over `udp`.

**Cause.** `restarted` ended the session and voided the handshakes that had begun. Nothing remembered who had been replaced, so the old life opened a new session as an unlisted peer.

**Fix.** The process keeps a list of replaced incarnations (`src/base/replaced_incarnations.hpp`). Adding to it ends their sessions in every domain, and both handshakes consult it.
The old life gets a signed dismissal, and its operations fail with `written_off`. The handshake in shared memory now carries the endpoint's incarnation, which it did not know before.

`restarted` is not told who the old life was. It takes the incarnation that `insert` named, and those that any endpoint of the domain last met at the old address. Two cases are spared:
whoever answers at the new address, and, where the peer was named, a process that has since moved to the old address and is named for another. If the address stays the same and there is no session with it, nothing is listed, since the peer may not have restarted at all.
For a process that came to the old address later, see [restarted_bans_newcomer](restarted_bans_newcomer.md).

Meeting a new incarnation at an address lists nothing by itself. A process may share one incarnation among its endpoints, and close one of them.

**Tests.** `Replaced.*` in `tests/faults/restart_test.cpp`, `OldPackets.*Replaced*` in `tests/reliable/old_packets_test.cpp`, and the scenario `replaced_process_still_delivers`.

**Cost.** About 48 bytes for each replaced incarnation, for good, and a lock for each hello. A new kind of packet, and a new field in the shared-memory handshake.
An operation that is posted to the address of a replaced process which still runs fails only at the timeout.

## An old life that was neither met nor named (K17)

It passed for a newcomer, since nothing was known of it but its address. But it had that address when `restarted` was called, and a newcomer did not. Both handshakes now carry the endpoint's age. The vector notes when such an address was left, and ignores a caller from there that is older.
Naming that caller, or listing the address again, ends this, since the program then asks for whoever is there. So peers that swap ports as they restart only wait until both restarts are told.

**Tests.** The scenario `unmet_old_life_gets_back_in`, `Replaced.OneThatWasNeitherMetNorNamed*` and `Replaced.UnknownPeersMaySwap*`. The model in `tests/faults/lives_test.cpp` demanded that such a life get in, and no longer makes that call.

**Failed attempt.** The age was first taken as it arrived. On busy cores a hello then lay for longer than the old life had lived before the call, and it got in. The time since our own challenge is now added.

**Cost.** The old life's operations fail only at the timeout. A newcomer that takes the address within a round trip of the call is ignored too.

**What is not refused.** Nothing links an unknown process to its endpoints at other addresses. Other address vectors were not told of the restart.

**A needless failure that came with it.** A model that tested this found that an unlisted client, which took the dead peer's port before the call, is ignored too. Its packets are those of the old life, so one of the two must be treated wrongly. A failure is the lesser harm.
