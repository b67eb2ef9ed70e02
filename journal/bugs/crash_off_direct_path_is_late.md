# A crash behind a detour or a second adapter took the whole timeout

**Found by** an independent test of c69290e7, made by a model. The sender got `peer_unreachable` after 8.5 s, in place of `peer_exited` within a second.

**Cause.** A witness's answer did not go back the way that the packet had come. It ignored packets to other adapters, and answered a relayed one at the relay's host but the asker's port.

**Fix.** Once the exit is proved, the witness answers from whichever address was asked. It answers a relayed packet to the relay, which hands the notice to the next who sends there.

**Test.** The scenario `crash_off_direct_path_is_late`.

**What remains.** An attempt at a session, and a session of a later epoch, end only on a notice that echoes their query, and queries still go only directly.
A second adapter that could not have the first one's port has no witness. The expected failure `attempt_behind_detour_misses_crash` shows the first, and the others are known only from reading.
