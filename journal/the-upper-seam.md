# A transport is a stream of records, and it pulls

**The problem.** Messaging is written once, above both shared memory and datagrams. Whatever `Transport` promises, both
must give cheaply, and it is the hardest thing to change later.

**Options.**

1. *Numbered packets, each describing itself*, as libfabric's rxd and Falcon have. Bulk is placed by offset and needs no
   reorder buffer. But every packet names its transfer (8 bytes or more of 1,448), a message's last packet is short and so
   ends a segmentation-offload burst, and a repair must be the same packet again, so it cannot shrink for a path with a
   smaller MTU.
2. *A byte stream holding records.* Messages pack end to end, so a burst is full whatever it carries, and burst size is
   the lever on kernel cost: 22-packet bursts lose 18% against 44 on `clean`. Repairs are cut afresh. Order comes free, so
   P2 and "no late write lands again" need no mechanism of their own. Shared memory is the same thing without the loss.
   The price is that bytes ahead of a loss wait in a buffer and are copied twice, and that a small record can wait one
   round trip behind another record's loss.

We chose 2 against our first guess. The buffer is bounded by what the receiver has granted, not by the number
of peers. The second copy is about 0.1 µs a packet, at a receiver, where the sender's kernel spends 1.3 µs or more on the
same packet. Option 1 was not built; the figures that would have called for it, bandwidth on `lossy` against `wire`, are in
[docs/performance.md](../docs/performance.md).

**Push or pull.** A stream that is pushed into blocks its head: a receipt waits behind a megabyte that has no grant, and a
flood cannot be called back once it is queued. So the transport has no queue. It asks for a record only when it can send
it, and says how much fits. Priorities, batching of receipts and push-back then live in one place for both transports.
