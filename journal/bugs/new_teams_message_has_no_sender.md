# A new team's first message came from `kUnlistedPeer`

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** A team sent as soon as it had joined, and could not be answered.

**Cause.** The wide endpoint took messages before its monitor had listed their sender.

**Fix.** It ignores the handshakes of callers that are not listed. They repeat them until they are.

**Test.** The scenario `lost_members_number_reaches_new_team`.

**Cost.** Such a message waits for a repeated handshake. An endpoint outside the job must be inserted before it can call.
