# A delayed packet of a peer's old life was applied long after its restart

**How it showed.** The network held back one burst of an idle session. Its sender was killed and started again. 12 s later the burst arrived, and its write and its message took effect.

**Cause.** A session took in new data of any age.

**Fix.** `PeerClock` ties the peer's clock to ours by the echoes that packets carry anyway, and so bounds the age of every packet from its timestamp. One that may be older than the peer timeout
is dropped, in any state of the session, and draws a probe that sets the bound right if only a clock had stood still. Age is counted to when a packet is read, so a receiver that wakes from a long
pause does not apply what a dead life left in its socket.

Asking only dormant sessions for a recent echo was considered. It leaves out sessions that are kept awake, and bulk packets, which carry no echo.

**Tests.** `OldPackets.*` and `PeerClock.*` in `tests/reliable/old_packets_test.cpp`, and the scenario `old_life_packet_applied`. The simulator's `P4-bounded` no longer spares runs with replays. There it counts its 10 s for a dead life's message from the last moment at which that
may be accepted, a peer timeout after the death. Counting from the death itself fails for seed 1000000497, whose message came 2.8 s late and then waited for its receive, as it may.
Starting the receiver's deadline at the packet's sending was rejected: a late copy from a live peer would leave that peer no time to answer. `P5-fresh`, there and between real
processes, now fires for anything new from an incarnation that has been dead for 10 s, and the mutant `takes_old_packets` shows that it does.

The fixture of `DormantSession` played a reset that was 11.5 s old, and one test wanted it obeyed. The reset is now 3.5 s old, so that all three tests of resets still reach the code that they are for,
and a fourth wants the old one ignored.

**Cost.** 4 bytes for each peer. A process that was paused for longer than the timeout drops what lay in its socket: live peers send it again, but the last ACKs and the FIN of one that has left are lost.

## A packet that was 78 hours late (K18)

Timestamps had 40 bits, so a packet that was late by a multiple of 78 hours passed for new on a silent session. They now have 56, which hold every time that a clock can show, and all code that widened them is deleted.
`OldPackets.NoDelayIsSoLongThatItsTimestampsRecur` fails without that.

Letting the tie between the clocks expire would not have been enough, since the old packet's echo wraps too, and ties them anew. Ending silent sessions would fail a job that was suspended for days.

**Cost.** 2 bytes in each packet, 2 in each ACK frame, 4 in an envelope, and 4 more for each peer. An ACK lists 59 ranges in place of 60.

**Failed attempt.** The hello first grew too. c69290e7 then missed the one behind an introduction, and gave `peer_unreachable` for `version_mismatch`. So the hello keeps its size, and has a hash of 2 bytes for its receiver's address, where it had 10.
