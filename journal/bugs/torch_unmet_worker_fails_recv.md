# What happened

A `recv` from any rank fails with `peer_unreachable` after the peer timeout, although no rank has died. It takes a rank that has finished before the group's first such receive, was the last process of the job on its machine,
and has never exchanged a message with the receiver.

**Cause.** Its close reached only the peers that it had sessions with, and no witness is left. So the receiver cannot tell it from a rank whose machine has died, which must fail the receive.

**It is open.** Two ways were weighed, and neither was built. A farewell to every rank, or watches from the start, need a session for each pair of ranks in every job, and a farewell would wait for ranks that have gone.
A note in torch's store is lost with rank 0, and strangers can forge it.

**Test.** `tests/bugs/torch_unmet_worker_fails_recv`, an expected failure.
