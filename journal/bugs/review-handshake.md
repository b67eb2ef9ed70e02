# What happened

A reviewer who had not written the code attacked the handshake's wait for padded hellos, the refusal of replaced incarnations, chosen keys, and meeting without a first adapter.

**Found, and fixed:** [chosen_key_reaches_unmet_successor](chosen_key_reaches_unmet_successor.md) (a wrong answer), [padding_request_floods](padding_request_floods.md),
[expiring_attempt_resets_new_peer](expiring_attempt_resets_new_peer.md), [restarted_bans_newcomer](restarted_bans_newcomer.md) and [flow_takes_port_of_restart](flow_takes_port_of_restart.md).
[first_adapter_dead_without_table](first_adapter_dead_without_table.md) is fixed where adapters are numbered alike.

**Open:** [first_adapter_dead_on_irregular_rails](first_adapter_dead_on_irregular_rails.md) and [older_wait_fails_new_peer](older_wait_fails_new_peer.md).

**Tried, and right.** The search by which [ranks meet without a first adapter](first_adapter_dead.md) was run between real processes on three rails, with guessed addresses in place of a table's. The caller's first adapter was dead, or the other's, or both,
or all but the third rail. The receiver listened to any peer, and so never searched. Messages of 8 MiB passed within 0.4 s. With encryption, a crash and a restart at the same port, one send failed with `peer_restarted` and the next passed. Closing took under 40 ms.
The seeds 731102 and 731106 of [the chaos run with two rails](../paths.md#not-done) had no violation, at `--rate 500`, with the checker's excuse removed.

The wait for padded hellos was scanned in virtual time: 3,840 starts around the deadline, with and without an introduction, a pause, loss and delay.

**Not tried.** An address table with machines that have different numbers of adapters; a hub of thousands whose first adapter is dead; an IPv6 name of the plug-in across a restart.

| changed test | change |
|---|---|
| `Freshness.*` of the chaos checker | Stricter. Five tests of when an unplugged adapter is an excuse became one, in which it never is. |
| the scenario `first_adapter_dead_without_table` | The same trial, moved to a file that the irregular case shares. It must now pass. |
