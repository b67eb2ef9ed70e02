# A write of four bytes could land twice

**Found by** an independent test of c69290e7, made by a model. A target that took a word by an atomic exchange found the same value there again.

**Cause.** `memcpy` may store a byte twice, as when the head and the tail of a short copy overlap.

**Fix.** A remote write stores each byte once. `copy_once` does that, and replaces `memcpy` where written bytes are placed.

**Test.** The scenario `four_byte_write_lands_twice`.
