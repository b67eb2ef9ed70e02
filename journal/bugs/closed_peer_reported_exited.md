# A live process that has closed its endpoint is reported as crashed

**How it showed.** A server closed its endpoint and lived on. A send that was posted a second later failed with `peer_exited`.

**Cause.** A later operation opens a new session. A witness, or shared memory, then proves only that the address is vacant.

**Fix.** The router remembers that a peer closed, until it meets or is told of a new incarnation, and reports a vacant address as `peer_closed`. For peers that never had its FIN, a closing endpoint marks its entry in the witnesses' table, and their notice carries the mark.

**Test.** The scenario `closed_peer_reported_exited`, and the scenario `torch_finished_worker_fails_recv` for a peer in a job.

**Cost.** A flag in the exit notice, and a byte for each peer once one has closed.
