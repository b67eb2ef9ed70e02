# Over `tcp`, a caller without the key took a live endpoint's packets

**Found by** an independent test of c69290e7, made by a model. Another user connected to a client from a server's port. The client's packets for the server went to that user, and its send failed.

**Cause.** An unsigned connection became the carrier for its source address if there was no other.

**Fix.** Only a connection that we dialed, or whose preface is signed, carries packets for an address. A stranger's gets only rejections, which a job with another key or behind NAT needs for its error. Dropping `SO_REUSEADDR` was not taken: it leaves the rule broken, and a restart could not take its port for a minute.

**Test.** The scenario `tcp_stranger_gets_live_ranks_packets`.
