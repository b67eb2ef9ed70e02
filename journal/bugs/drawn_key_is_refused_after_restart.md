# A server's first access to a new client at an old port was refused

**How it showed.** A libfabric client with `FI_MR_PROV_KEY` restarted at its port, spoke to a server, and gave it a fresh key. The server's `fi_write` was refused with `FI_ECONNRESET`. This is how an RPC library moves bulk data,
and a new process may get an old one's port by chance.

**Cause.** [The fix for chosen keys](chosen_key_reaches_unmet_successor.md) refuses the first access after any restart that nothing has reported, although a drawn key cannot be an earlier life's.

**Fix.** [The handshake says](marked_chosen_key_reaches_successor.md) whether an endpoint's keys are drawn, and no access to such a successor is refused. If the key is an old one after all, the access fails at the target.

**Tests.** `Incarnations.AKeyThatTheSuccessorHasDrawnWorksAtOnce`, and `Incarnations.AWriterThatDrawsItsOwnKeys*` for the other direction.

**An attempt that failed.** At first drawn keys had a fixed top byte. That left them 56 random bits, and let a chosen key pass for a drawn one.
