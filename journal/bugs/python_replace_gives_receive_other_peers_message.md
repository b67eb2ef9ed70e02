# After `peers.replace`, a withdrawn receive took another peer's message

**Found by** a model that tested the fix of [python_withdrawn_receive_takes_other_peers_message](python_withdrawn_receive_takes_other_peers_message.md).

**How it showed.** A wait for a receive from A timed out, and `replace` gave A's number to B. The next wait gave B's message.

**Cause.** A receive must stay with its peer, whether it is posted or withdrawn. But only `remove` ended the number's `Tenure`.

**Fix.** `take_number`, the one place in which a peer loses its number, always ends it.

**Test.** `test_a_receive_stays_with_a_replaced_peer_whenever_its_wait_times_out`.
