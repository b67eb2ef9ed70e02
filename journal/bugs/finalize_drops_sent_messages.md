# What happened

A message whose send had succeeded was dropped when its sender closed, if its healthy receiver was more than 10 s late. The job exited with 0.

**Cause.** A receiver dropped all unexpected messages when their session ended, and the plug-in's close threw its report away.

**Fix.** A closing sender asks its receivers to *adopt* its quiet messages (injects, buffered and `quiet` sends). One that is there whole then outlives the session, within the usual budgets. The receiver
says which, so the sender knows. `fi_close` waits, for as long as the peer lives, for those that it has no room for. A dropped message ahead of an adopted one fails its receive, so no gap is silent.
So does an exit with status 0. A failing exit and the native `close` keep their 10 s, and report what is left.

Lingering alone was rejected: a receiver may wait for the sender to exit. Keeping messages without telling the sender was rejected: it could not know when to leave, and a lost FIN would lose them.

The simulator's and the chaos checkers exempt an inject whose sender had begun to close from the reclaiming of a dead peer's messages and from P5, until the program tells of the restart.
The simulator also allows the failure of a receive that meets such a gap. The chaos check of the order of senders moved from `digest_sources.cpp` to `check_paths.cpp`, where the sender's record is known.
`BindingLifetimes.NothingIn*OutlivesItsSession/Close_*` demanded that such an inject be dropped, and now demand that it arrives.

**Tests.** The scenario `finalize_drops_sent_messages`; `tests/messaging/adoption_test.cpp`; `Incarnations.InjectsWaitForTheirReceivesAfterTheirSenderHasClosed` and `ClosingWaitsForAsLongAsALiveReceiverHasNoRoom` in the plug-in's tests.

**Cost.** Two kinds of record and two control messages on the wire. `fi_close` can take longer than 10 s. Adopted messages that are never received keep their share of the budget.
