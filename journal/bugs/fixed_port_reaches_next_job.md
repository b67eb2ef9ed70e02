# With SENNIT_PORT, a job talked to the script's next job, which was still waiting in `join`

**How it showed.** Job A's rank 1 ended, and its machine went on to job B, whose rank 1 waited in `join`. A's rank 0 took it for a restart. What it injected was later received in job B,
and its receive from the dead rank never failed. **Found by** a tester of the operator's tools.

**Cause.** The application's endpoint answered from the beginning of `join`, at the same address and with the same key as its predecessor.

**Fix.** With a fixed port, that endpoint waits in an epoch of its own, in which it is silent to all. As soon as the rank has [found its job](fixed_port_silences_healthy_rank.md), its successor takes over the sockets in epoch 0.
A job starts only when all its machines have come to it, so by then none of them runs the job before.

**Rejected.** Answering from the server's admission on: a third machine may still be in job A then. Binding the port only later: a faster rank would find it vacant, and take that for an exit.
Dropping the strangers' messages at the start: their sends would have been confirmed, and the receive would still hang.

**Test.** The scenario `fixed_port_reaches_next_job`.

**Cost.** With a fixed port, a packet that comes before the address table has to be sent again. Jobs that share a key and a fixed port, and run at once on different sets of machines, can still address each other,
as any two endpoints with one key can.
