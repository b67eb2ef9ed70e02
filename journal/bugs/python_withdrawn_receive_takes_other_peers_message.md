# A withdrawn receive took another peer's message, after a restart and a removal

Found by a model that tested ea8e9925. A receive from A timed out. A restarted at a new port and was removed, and B got its number. The next wait for that receive gave B's message.

**Cause.** Removals were noted by address, and the receive knew only A's first address.

**Fix.** The receives that name a number share a `Tenure`, in which a removal leaves the peer's last address. This replaces the table of removed addresses.

**Test.** `test_a_withdrawn_receive_follows_a_peer_that_restarts_and_is_then_removed`.
