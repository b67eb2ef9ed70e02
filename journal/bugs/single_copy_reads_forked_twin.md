# A single copy read a forked twin of a dead sender

**How it showed.** A sender was killed with 200 KB posted to a paused receiver. A descendant that it had forked got its process id. The receiver woke, read that process, and completed the receive with the bytes of the time of the fork.

**Cause.** The word by which a reader knows the process lay in the ordinary heap, which `fork` copies to the same address.

**Fix.** It lies in a page of its own that no child inherits (`IncarnationPage`). The receive fails with `peer_exited`.

**Test.** The scenario `single_copy_reads_forked_twin`.

**Cost.** One page and one mapping for each endpoint that has shared memory.
