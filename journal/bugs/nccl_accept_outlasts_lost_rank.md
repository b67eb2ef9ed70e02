# NCCL waited for ever for a rank that was lost while it connected

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The survivor's `connect` succeeded, and its `accept` still waited after 30 s.

**Cause.** The introduction was injected, and nothing read its failure.

**Fix.** Introductions are counted, and a waiting `accept` fails once one of its communicator's has. NCCL does not tell a listener who will connect, so a rank that only receives from the lost one still waits, as on NCCL's own sockets.

**Test.** The scenario of this name.

**A lead that was no bug.** One communicator's lost send halts the others on its endpoint. By NCCL's source, communicators share a proxy thread or a context only if they share resources, and then they share their flag for aborts too.
