# `restarted` got the new life refused for good if an endpoint was closing

**How it showed.** A peer was killed unnoticed, and its replacement talked to our second endpoint. The first endpoint had begun to close, by `hand_over`. The program said `restarted` with the old address, and all of the new life's operations failed with `written_off`.

**Found by** the author of another fix, from reading, and reproduced by [a reviewer](review-incarnations.md).

**Cause.** `restarted` pings the address, and takes whoever is in session afterwards for the one that is there. A closing endpoint refuses the ping, so its session with the dead life passed for an answer, and every other life was listed as replaced.

**Fix.** The sessions of a closing endpoint do not count. If no other has one, [the next session decides](restart_in_place_lists_nobody.md).

**Tests.** The scenario `closing_endpoint_bans_successor`, and `Replaced.TheStaleSessionOfAClosingEndpoint*`.

**Cost.** None.
