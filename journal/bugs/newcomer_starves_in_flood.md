# What happened

With 8,000 peers flooding one receiver, a newcomer's message once waited 26.5 s for a receive from any peer.

**Cause.** When an unexpected message was received, the room for its header was offered first to the same sender, and only then to the next
peer in turn. Where each peer's share is a few headers, the sender always took it, so a peer that had no room never got any.

**Fix.** `share_room` offers it to the next peer in turn first.

**Test.** `Turns.ANewcomerGetsRoomFromPeersThatKeepAllOfItBusy`.

**Cost.** None.
