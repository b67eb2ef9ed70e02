# Whoever took a dead relay's port worked out the id of a live session

**How it showed.** From 50 to 200 probes and one hello, another user narrowed an id to 512 values, tried them all, and had a message delivered.

**Causes.** The mask over a relayed packet's checksum and id depended on only one byte of its timestamp, so probes shared masks, and two checksums under one mask gave 31 bits of the id. And the low 24 bits of all of an endpoint's nonces
and ids were under one mask, which any hello gave away. That alone left 40 bits, which a sender on the same machine could try in hours.

**Fix.** The mask follows from [a keyed hash of the whole packet](restarted_relay_forwards_forgery.md), so different packets never share one. The mask over the low 24 bits is a keyed hash of the other 40, so it differs for each nonce and id, and all 64 bits must be guessed.

**Tests.** `RelayPort.NoTwoRelayedPacketsShareAMask` in `tests/security`, `Incarnations.AHelloToOneAddressGivesAwayNoBitOfTheSessionIdsOfOthers` in `tests/reliable`, and the scenario `relay_mask_leaks_session_id`.
That check looked for packets with the same envelope tag, and would now pass for want of any. It now finds shared masks by the masked id itself, and fails on any, even if no forgery gets through. It also fails if it saw no hello, or too few packets to tell.

**Cost.** One SipHash for each arrival, to find its session. Wire version 4.
