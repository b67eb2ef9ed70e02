# A path that drops packets of over 300 bytes fails its session, though a detour works

**How it showed.** Two of three endpoints lost their packets of over 300 bytes to each other. A send failed after 8.5 s, although the third could relay.

**Cause.** Challenges had 61 bytes, so the narrow path answered them and ended the search. So did any small ACK.

**Fix.** Challenges and responses are padded to 512 bytes, as in QUIC, and only an answer that proves life ends a search.

**Test.** `PathThatPassesOnlySmallPackets.IsLeftForADetourWhicheverDirectionItIs`; the scenario `narrow_path_ignores_detour`. `PausedPeer.IsSentNoMorePacketsThanWithoutPathsAndKeepsItsPath` knew a trial by its 61 bytes, and now knows it by holding no packet; its limits are the same.

**Cost.** A trial has 512 bytes and not 61. The wire format changes.
