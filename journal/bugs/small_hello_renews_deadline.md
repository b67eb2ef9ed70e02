# A partition followed by a one-way black hole fails an operation only after 16 s

**How it showed.** A read was posted during a partition, which after 7.5 s became a hole for large packets. The peer then opened the session with small hellos, and the read failed only after 16.3 s.

**Cause.** `Handshake::take_answer` kept the old deadline for operations that moved in from an old session, but not for those that had waited in an attempt.

**Fix.** An attempt that has long been silent also keeps its deadline unless the hello and its answer were both padded.

**Test.** The scenario `small_hello_renews_deadline`: 8.5 s.

**Cost.** One padded probe after such a handshake.
