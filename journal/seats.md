# Seats: who counts as a job's peer

Any holder of the key at a rank's address passed for its restart, so [sends succeeded in other jobs](bugs/dead_ranks_sends_reach_another_job.md).
Three designs were weighed, and only the last was built.

- A key for each job does not tell ranks apart, and shuts out endpoints that a program opens beside its job.
- Putting the rank into the incarnation leaves too few random bits for the nonces of encryption, and a process's endpoints share one incarnation.
- A signed field in the handshake costs 8 bytes in a hello, and no state for each peer.

A stranger is ignored and not refused, since it may hold the port only while it joins, and the rank's restart may yet take it.

Two jobs of one name have the same seats. The control endpoints of a job without `survive` share one seat. Endpoints of the libfabric and NCCL plug-ins have none.
