# A write from a second endpoint landed in a successor

**How it showed.** Two endpoints shared an address vector, in which a peer had no name but its address. One met the peer, which then restarted and chose its key again. A write from the other landed in the new life, with no failure and no event.
It also did if the writer had met a still earlier life, and the program had announced that first restart.

**Cause.** Each endpoint compared a new session only with its own last one, and with a name.

**Fix.** Its first session, and the first after the address is listed or said to have restarted, is compared with [the incarnation that the address vector means](peer_at_reused_address_gets_back_in.md).

**Tests.** `Replaced.AWriteForOneThatAnotherEndpointHasMet*`, and the model in `tests/faults/lives_test.cpp`, which found the second form.

**Cost.** Until the program says `restarted`, each endpoint's first access to the new life fails, even if another endpoint has already reported the restart. Endpoints that are opened after such a failure [no longer do](new_endpoints_never_reach_restarted_peer.md).
