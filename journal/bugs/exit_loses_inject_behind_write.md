# What happened

A process posted a remote write, injected a message, and exited. With no fault, the inject was lost in 9 of 12 trials.

**Cause.** A write whose bytes had gone ended its session, because a later message might say that the data was there. But messages are not ordered against writes, unless they are fenced.

**Fix.** The write is withdrawn, [as a send is](exit_loses_inject_behind_send.md), or replaced by [filler](exit_loses_inject_behind_lost_packet.md), and the session goes on. Only what is ordered after it fails.
The target refuses the later writes and atomics of that session, one of which may be the data's flag. An operation that is fenced behind it [fails](fence_loses_exiting_peers_inject.md). If the endpoint is closing, it ends the session, once all before the fence has been delivered.

**Tests.** The scenario `exit_loses_inject_behind_write`; `AnUnfinishedWriteCostsNoInjectAndSetsNoLaterFlag` and `AMessageThatIsFencedBehindAnUnfinishedWriteDoesNotArrive` in `tests/fabric/disowning_test.cpp`.

**Cost.** Two more kinds of record have the flag for withdrawal, which is now 0x20. The initiator looks into a set for each fence. The target looks into one, nearly always empty, for each write and atomic.
