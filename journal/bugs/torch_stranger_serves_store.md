# What happened

Another user took the port of torch job A's store before A's rank 0 did, and forwarded it to the store of job B, which had the same key and was just starting. A's rank 0 failed, and another rank of A joined B.

**Found by** [a reviewer](review-values.md).

**Cause.** The ranks took a mark in the store for proof that they were of one job, and a forwarder passes a mark on like anything else.

**Fix.** The ranks compare, through the job, where their stores really are (`_same_store.py`). For a `TCPStore` that is the peer of the rank's connection: a port, and either the rank's own machine or an address.
A rank on the store's machine knows all of its addresses, and vouches for the ranks that use any of them. If no rank vouches for all, all leave, with an error that asks for a `SENNIT_JOB_NAME`. That name then stands for the place.

**Tests.** The scenario `torch_stranger_serves_store`, which now also demands that error. The scenario `torch_refuses_own_store` has the honest jobs. These were also run by hand, without a name: torchrun standalone, and with the static and the
c10d rendezvous on two machines, with restarts and over a second adapter; `torch.multiprocessing.spawn` with `env://`, `tcp://` and `file://`; and torchrun and `file://` as a user other than root. Each made a subgroup.

**Cost.** [Some honest jobs need a name](../../docs/pytorch.md#which-jobs-need-a-name) that ran without one on 0.3. For a forwarded port there is no other way: the honest job and the attack run the same two processes, with the same
arguments and variables, and they get the same bytes. Each default group takes one more collective, and a look at the process's descriptors and the machine's TCP sockets.

**A failed attempt** compared the ranks' names for the store, and [refused ordinary jobs](torch_refuses_own_store.md).

**Rejected.** `TORCHELASTIC_RUN_ID` as a name: scripts often fix it. A common parent process: one driver may start several jobs. `SENNIT_KEY` as a name: a user may have one for all jobs.

**What it assumes.** An address that is not a rank's own machine's means the same machine to all ranks of both jobs. Two container networks that are numbered alike break that, if their ranks can reach each other by other addresses.
