# What was suspected of deadlines and clocks

| suspicion | result |
|---|---|
| An operation that is posted 3.5 s after a long pause can fail with `session_reset`. | Real, and fixed: [stale_probes_keep_session_awake](stale_probes_keep_session_awake.md). |
| With a very long peer timeout no keepalive is sent. | Real, and fixed: [long_timeout_sends_no_keepalive](long_timeout_sends_no_keepalive.md). |
| A suspended machine takes old packets for young. | Real by reading, and fixed: [suspended_machine_takes_old_packets](suspended_machine_takes_old_packets.md). |
