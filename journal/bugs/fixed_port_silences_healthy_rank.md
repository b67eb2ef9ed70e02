# With SENNIT_PORT, a rank that stopped in `join` made a healthy one unreachable

**How it showed.** Rank 2 of three was stopped after the server had admitted it. Rank 1's first send to rank 0 then failed with `peer_unreachable`, in 5 of 8 jobs.
**Found by** the reviewer of [fixed_port_reaches_next_job](fixed_port_reaches_next_job.md), whose fix had caused it.

**Cause.** The endpoint at the fixed port stayed silent until the rank had passed the address table on. That takes the peer timeout if a rank below it in the tree does not answer.

**Fix.** The endpoint answers from the moment that the table comes.

**Test.** The scenario `fixed_port_silences_healthy_rank`.

**Cost.** None. A rank is still silent while its own table is late, as it is for some seconds if the rank above it has stopped.
