# What happened

After unmatched messages to a few dozen peers, every atomic, and every inject to an idle peer, got `try_again` for as long as those peers waited.

**Cause.** Messages and RMA operations drew on the same two quotas, and enough peers could use up their reserves.

**Fix.** RMA operations have quotas of their own, and so have the copies of buffered sends, which used to starve injects in the same way.
A peer that holds nothing of a quota is always admitted. For MPI and torch, whose programs may post any number of operations,
`deepest_queues` now lifts the limits on messages and receives altogether, and `unlimited_copies` that on copies. An empty inject
counts as a small copy, or nothing would hold back a stream of them on such an endpoint.

**Tests.** The first four of `Room`, and the scenario `unmatched_sends_stop_atomics`.

**Cost.** At worst an endpoint holds twice `send_queue` operations, 9 MiB of copies in place of 3, and one more operation of each kind for each peer. A busy
peer's state is 8 bytes larger. What a receiver holds is capped as before: 11.8 MB in `sennit sim flood --messages 2000000` both before and after,
and 14.4 and 14.8 MiB in `sennit bench flood` with three senders.
