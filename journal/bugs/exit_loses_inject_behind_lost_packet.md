# What happened

A process exited without having waited for a send, and a packet of that send had to be sent again. The session ended, and the injects behind it were lost.

**Cause.** The stream holds no copy of a payload, and cannot go on past a hole.

**Fix.** Zeros take the payload's place, in packets of their own that are marked as filler. The receiver takes such a packet only while it is reading that very record, and first tells its client,
which fails the message. If the real bytes had all arrived, filler is a duplicate, and the message stands.

**Tests.** The scenario `exit_loses_inject_behind_lost_packet`; `ASendThatWasLostIsNotSentAgain` in `tests/fabric/disowning_test.cpp`, which now demands the inject too.

**Cost.** The last free flag of a packet's header, and a comparison for each packet.

**Rejected.** A copy at the start of the exit would come after the locals of `main` have been freed.

**Sibling.** [exit_loses_inject_behind_write](exit_loses_inject_behind_write.md).
