# `restarted` at the old address takes a successor that has closed for the old life, if it knows no other

**Open.** A peer that was inserted without an incarnation dies before it has spoken. Its replacement, at the same address, hands a message over and closes. The program then calls `restarted` without an incarnation, and the message is gone.
It also goes if the old life was known, but nothing shows the address to be vacant, as when the successor's machine has gone.

**Found by** [a reviewer](review-incarnations.md), as what is left of [restarted_in_place_drops_successors_messages](restarted_in_place_drops_successors_messages.md).

**Cause.** One life has been met, and has closed. Every packet and every call is the same as when that was the old life, and its successor has not started yet. Then the message must be dropped (P5).
Likewise, silence at the address is the same as from a later life that is paused.

**No fix is possible** from what the library is told. The program can tell it: by the incarnation of either life, given to `insert` for the old one or to `restarted` for the new one. A `Job` always does, and so does a libfabric name that holds one. C cannot name an incarnation.

**Test.** `tests/bugs/restarted_takes_only_known_life_for_old`, an expected failure.
