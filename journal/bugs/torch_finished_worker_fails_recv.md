# What happened

A `recv` from any rank failed with `peer_exited` because one worker had finished normally. Where that worker was alone on its machine, it failed with `peer_unreachable` after the peer timeout.

**Cause.** Each receive watched the senders anew after half a second. A watch that came after a worker had gone tried a new session, and learned only that nobody was there.

**Fix.** The library now tells an orderly close from a crash (`closed_peer_reported_exited`). A group watches its ranks from its first such receive on, and keeps what it has learned.
A rank that closed even earlier is known from the endpoint's events.

**Test.** The scenario `torch_finished_worker_fails_recv`, and `torch_finished_lone_worker_fails_recv` with a host for each rank. **Cost.** The first such receive opens a session to each rank of the group.

A rank that the receiver had never met [came later](torch_unmet_worker_fails_recv.md).
