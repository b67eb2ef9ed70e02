# Over `tcp`, a path that silently dropped large packets failed live peers

**Found by** an independent test of c69290e7, made by a model. A send of 1 MiB between hosts with jumbo frames failed at a switch's port of 1,500 bytes.

**Cause.** The kernel joins our small packets into full segments, and each fresh connection stalled as the last had.

**Fix.** A connection that stood and then stalled is replaced at once by one that announces segments of 536 bytes, which holds for both directions. Nothing is remembered: in a cut the replacement fails too, and the next connection has full segments again. After a short cut or a pause the replacement may keep small segments needlessly, which costs only speed.

The first fix took 1,024 bytes. A model that tested it showed that a port of 1,000 bytes then still failed `tcp`, and not `udp`.

**Test.** The scenario `tcp_fails_at_mtu_black_hole`.
