# What happened

An initiator read a version, a record and the version again, all at once. Both versions were equal, yet the record was newer or torn.

**Cause.** There were two. A reply only pointed at the region, so a retransmission took its bytes again, after later reads had taken
theirs. And an atomic read was answered on arrival, while earlier reads waited for their turn to be sent.

**Fix.** A transport must copy a `changing` payload when it pulls it, and never read it again. Shared memory always did; the
reliability layer now keeps a copy until it is acknowledged. That made two other copies needless, those for sparse regions and for regions
that close. An atomic that fetches is held at the initiator until its earlier reads have ended.

**Tests.** `RemoteMemory.AFetchingAtomicSeesNoOlderStateThanAReadBeforeIt`, and the scenario `reads_take_effect_out_of_order` for both causes.
The victim of `tests/security` had its heap measured while the last reply to its honest peer could still be unacknowledged. That peer now makes an
empty read afterwards, so that both measurements are at rest. The limit on growth is the same.

**Cost.** Over the network, one more copy of every byte that is read, and memory for the replies in flight. Over loopback UDP on a
busy machine, `sennit bench bandwidth --op read` fell from 2.1 to 1.4 GB/s at 4 KiB, from 3.3 to 1.5 at 64 KiB and from 2.3 to 1.4 at 1 MiB (medians of three,
alternately). The copy itself is the cost: keeping the allocator from returning memory made little difference. Shared memory copies as before. A fetching atomic right
behind a read takes one more round trip.

**Rejected.** Serving a read only when the earlier replies are acknowledged, which would allow one read in each round trip.
