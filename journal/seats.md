# Seats: who counts as a job's peer

Any holder of the key at a rank's address passed for its restart, so [sends succeeded in other jobs](bugs/dead_ranks_sends_reach_another_job.md).
Three designs were weighed, and only the last was built.

- A key for each job does not tell ranks apart, and shuts out endpoints that a program opens beside its job.
- Putting the rank into the incarnation leaves too few random bits for the nonces of encryption, and a process's endpoints share one incarnation.
- A signed field in the handshake, the *seat*, needs no state for each peer.

| endpoints | who counts as a listed peer |
|---|---|
| A job without `survive`, which includes PyTorch's | The named incarnation, or the holder of that rank's seat. |
| Its control endpoints | The named incarnation, or any control endpoint of the job. |
| A job with `survive`, and its wide endpoint | Only the named incarnation, since every restart is listed anew. |
| MPI and NCCL | Only the named incarnation, by `EndpointOptions::only_named_incarnations`. |
| All others | Whoever has the address and the key. They have no job to be bound to. |

A stranger is ignored and not refused, since it may hold the port only while it joins, and the rank's restart may yet take it.

## What failed

Seats were first derived from the job's name, so two jobs of one name had the same. They now come from the job's id, which is a hash of its founders.

The seat first made a hello 113 bytes long instead of 105. The simulated incast of 999 senders then reached 89.7% of the link, against 95.5%. Over nine
numbers of senders from 990 to 1,010 it reached 89.6 to 97.2%, against 95.1 to 95.5%. The slow runs end 4 ms late, probably because a late loss waits for a probe; that was not traced.
The seat now takes half of the room of the receiver's IP address, which the receiver only compares with its own. So a hello has its old size.
