# What happened

A `recv` from any rank failed with `peer_unreachable` after the peer timeout, although no rank had died. It took a rank that had finished before the group's first such receive, was the last process of the job on its machine,
and had never exchanged a message with the receiver.

**Cause.** Its close reached only the peers that it had sessions with, and no witness was left. So the receiver could not tell it from a rank whose machine has died, which must fail the receive.

**Fix.** Each rank has a table with a bit for each finished rank (`_finishers.py`). A rank that finishes sets its own bit, and adds its table to that of the next rank by one atomic. If the answer shows that this one is finishing too,
or none comes, it tries twice as many. So some running rank always knows. A receiver that has found a rank silent for half of the peer timeout reads all the tables, and has the answers before its watch fails.
Both use a second endpoint, with a peer timeout of 1 s, so that no exit waits long for a rank that has gone.

**Test.** The scenario `torch_unmet_worker_fails_recv`. It now also has word that must be passed on twice, and a rank that is killed, which must still fail the receive.

**Cost.** A rank's exit takes a round trip more, and up to 1.1 s if it tries a rank whose machine is empty by then. Of 12 ranks on 12 hosts, 3 to 5 took that long. A silence costs the receiver a message to each rank.
If the only rank that knows is out of reach in just that second, the receiver still takes the finished rank for dead. [That has since been fixed](torch_outage_hides_finished_rank.md).

A review found [torch_inquiries_put_error_off](torch_inquiries_put_error_off.md) and [torch_crashed_rank_passes_for_finished](torch_crashed_rank_passes_for_finished.md).

**Ways that were weighed.** A farewell to every rank, or watches from the start, need a session for each pair of ranks in every job. A note in torch's store is lost with rank 0, and strangers can forge it.
