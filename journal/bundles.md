# One send for a machine

**The problem.** A send costs the kernel 5 to 15 µs before its first byte. A rank in an all-to-all of 2 hosts x 14 made 24 of them in a step, for its messages and their delivery ACKs, where TCP makes 14.
So it had two thirds of UCX's speed. On bare sockets, sending all that a rank has for a machine to one of its ranks was four to six times as fast as TCP. [The design](../docs/internals/bundles.md) builds that beneath messaging.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who reads a bundle? | One of its receivers. | A socket that all ranks of a machine read has no carrier that computes. But it needs a port, passed descriptors and one more system call in every pass, and an adapter's rings cannot be shared. It was not built. |
| How does a sender learn who shares memory? | Four optional bytes in each ACK frame. They are as fresh and as authentic as the session. | A heartbeat's roster comes too seldom to withdraw an offer. A packet of its own costs a send. |
| When is a turn bundled? | It is built as usual and taken back, so "alone" is known exactly, and the transmitter has not changed. | Deciding first would put envelopes on packets that turn out to be alone. |
| How do packets fit segments? | Whole, and 16 bytes smaller, with padding. | A stream of bytes across segments has no padding, but the carrier must keep a partial packet for each sender. |
| How is a sleeper woken? | It is sent the packet itself, through the kernel. | A doorbell needs another descriptor in every sleep. |
| Whose ring holds a packet? | The receiver's. | A ring of the carrier's needs no reservation, but would overwrite what a slow receiver has not read. |

## What went wrong

- **One late carrier made the network look lossy for good.** A packet that was held for over a millisecond was sent again. That switched both ends to short timers, which the next busy carrier set off. A clean network had 0.07 retransmissions
  a step, and the short path took 5 packets of 18. Now the sender does not count such a loss, and the receiver takes it back when the original comes: no retransmissions, and 18 of 18.
- **Waiting a millisecond longer for a bundle is wrong under loss.** At 1% loss an all-to-all of 1 KB at 3 x 8 took 1,150 µs, against 840 without bundles. Without that wait it takes 695.
- **A rank that had yielded its core did not count as waiting.** With 8 ranks on 4 cores a night took 2.67 s against 2.01, in one run each.
- **Accounts of single endpoints add up.** Each lost its 3% at another time, and four sleeping receivers lost 14 to 17% together. A debt now stops the whole machine's bundles.
