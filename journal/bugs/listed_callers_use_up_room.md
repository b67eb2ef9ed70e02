# A server that inserted its callers turned all new ones away in the end

**How it showed.** With `SENNIT_UNLISTED_PEERS=2`, a server inserted each client that called. The third and all later ones got `peer_unreachable`. By default that took 262,144 addresses, which a server with short-lived clients on ten machines can see.

**Found by** the author of another fix, from reading, and reproduced by [a reviewer](review-incarnations.md).

**Cause.** The count of callers that had not been inserted never fell.

**Fix.** It falls when such an address first gets a number.

**Tests.** The scenario `listed_callers_use_up_room`, and `PeerTable.ACallerThatIsListed*`.

**Cost.** One bit for each address. Callers that are never inserted count for good, as SECURITY.md says, since their records are kept.
