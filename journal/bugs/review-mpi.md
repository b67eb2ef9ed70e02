# What happened

A reviewer who had not written the code attacked the libfabric plug-in, `sennit mpirun` and the adoption of a closing sender's injects.

**Found, and fixed:** [more wrong answers of Open MPI 4](mpi_sends_from_wrong_offset.md), [second_insert_drops_injects](second_insert_drops_injects.md), [static_mpi_goes_on](static_mpi_goes_on.md),
[ranks_encrypt_with_sent_key](ranks_encrypt_with_sent_key.md) and [failed_rank_leaves_receive_waiting](failed_rank_leaves_receive_waiting.md). The source also shows that Open MPI injects small `MPI_Isend`s from 4.1.6 on, which the documents now say.

**Tried, and right.** Open MPI 4.1.4 and MPICH 4.0.2 (`ch4:ofi`) each ran over shared memory with confirmed sends, and over lossy UDP with buffered ones. They had 100,000 sends pending; a sender that finalized 13 s before
its receiver began, with few messages, with more than the receiver keeps, and with freed requests; and a pause of 13 s on either side. Every message arrived in order, or the job ended with status 1 and no gap.

In 600 random runs three processes injected and closed, with small budgets, 8% loss or shared memory, while a receiver took and claimed their messages in random order. All arrived.

**Judged by reading.** `fi_close` waits beyond 10 s only for a peer that is alive. The failure of a wildcard receive at a gap needs a send that its own sender canceled, and is what keeps the order honest.
Adoption in a lapsed session, and a write for an old incarnation that was never met, were not tried again.

| changed test | verdict |
|---|---|
| `BindingLifetimes.*/Close_*` | Needed, and exact: it demands the old inject, and both other operations must still fail. |
| `mpirun_sends_encryption_key` | As strict. It fails on the old code, both for the exported key and for the stranger. |
| The default of buffering | Stricter: it has three cases in place of two. |
| `DoesNotTakeAProgramsArgumentForAParameter` | As strict: it still fails if the parameter is left out. |
| `one_sided.py` | Needed for `osc/pt2pt`. What it checks is the same. |
| The simulator's `fresh`, `bounded` and `failures` | Too wide: they exempted an inject that had failed long before its sender closed. It must now have been pending then. |
| The chaos checkers | They exempt only injects of a sender that closed, and none after the program was told of the restart. |
