# Of two threads in `refresh`, only one took a detour

**Found by** [a review](review-release.md), as a lead. A model reproduced it: across a cut to the root's machine, the second thread got `PeerFailed` after 8.5 s.

**Cause.** Relays forward only to the port through which the rank joined. A call tried once to open that port, and failed if another thread's mailbox had it, even an idle one.

**Fix.** A call takes that mailbox if it is idle, and else tries again. Meanwhile new calls leave it alone, so that a thread which never pauses cannot keep it.

**Test.** The scenario of this name.

**Cost.** While threads compete across such a cut, a call can take 2 s again and again.
