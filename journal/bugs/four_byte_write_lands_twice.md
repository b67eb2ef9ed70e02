# A write of four bytes could land twice

**Found by** an independent test of c69290e7, made by a model. A target that took a word by an atomic exchange found the same value there again.

**Cause.** `memcpy` may store a byte twice, as when the head and the tail of a short copy overlap.

**Fix.** A remote write stores each byte once. `copy_once` does that, and replaces `memcpy` where written bytes are placed.

**Test.** The scenario `four_byte_write_lands_twice`.

**Cost.** `sennit run -n 2 -- sennit bench rate --op write`, three runs each of c69290e7 and f6ba577e in turn, in millions a second: 4 bytes went from 6.26 (5.45-6.46) to 6.07 (6.04-6.15),
64 bytes from 5.24 (5.24-5.45) to 4.89 (4.63-5.42), and 4 KiB from 0.57 (0.53-0.61) to 1.42 (1.36-1.57). That gain was not traced.
