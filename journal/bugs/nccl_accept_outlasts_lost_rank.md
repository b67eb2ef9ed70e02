# NCCL waited for ever for a rank that was lost while it connected

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The survivor's `connect` succeeded, and its `accept` still waited after 30 s.

**Cause.** The introduction was injected, and nothing read its failure.

**Fix.** Introductions are counted, and a waiting `accept` fails once one of its communicator's has. NCCL does not tell a listener who will connect, so a rank that only receives from the lost one still waits, as on NCCL's own sockets.

**Why the plug-in cannot fix that.** `listen` and `accept` name no peer, and the handle travels through NCCL's own sockets. A sender that dies before `connect` has sent nothing, and its plug-in has never seen the listener's address. So the listener sees the same calls and packets as with a live sender that connects an hour later, which NCCL allows. A time limit would fail that right program. `nccl_listener_outlasts_lost_rank` is the expected failure.

**Test.** The scenario of this name.

**A lead that was no bug.** One communicator's lost send halts the others on its endpoint. By NCCL's source, communicators share a proxy thread or a context only if they share resources, and then they share their flag for aborts too.
