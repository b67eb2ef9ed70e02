# A server's first access to a new client at an old port was refused

**How it showed.** A libfabric client with `FI_MR_PROV_KEY` restarted at its port, spoke to a server, and gave it a fresh key. The server's `fi_write` was refused with `FI_ECONNRESET`. This is how an RPC library moves bulk data,
and a new process may get an old one's port by chance.

**Cause.** [The fix for chosen keys](chosen_key_reaches_unmet_successor.md) refuses the first access after any restart that nothing has reported, although a drawn key cannot be an earlier life's.

**Fix.** The keys that the plug-in draws have a fixed top byte. A client whose own keys are drawn is not refused for such a key. If the key is an old one after all, the access fails at the target.

**Tests.** `Incarnations.AKeyThatTheSuccessorHasDrawnWorksAtOnce`, and `Incarnations.AWriterThatDrawsItsOwnKeys*` for the other direction.

**Cost.** The plug-in's keys have 56 random bits, and not 64. A client with drawn keys is [not protected](marked_chosen_key_reaches_successor.md) from a peer that has another `mr_mode` and chooses a key with that top byte.
