# What happened

A libfabric client that exited with an endpoint open served its freed regions for up to 10 s.

**Cause.** The plug-in only closed its endpoints.

**Fix.** It disowns the buffers of all of them before it waits for any. Its injects are sends of a copy, which [disowning](own_endpoint_serves_at_exit.md) leaves alone.

**Test.** The scenario `plugin_serves_regions_at_exit`.

**Cost.** A send that the client has not waited for, and whose bytes have not left, is no longer delivered from memory that may be gone.
