# Validating a path with traffic like the real one

An independent study of 9eaccee6, made by a model, found two paths on which two MPI ranks that swap 4 MB kept a few percent of their speed. The figures here are single runs on three cores of a busy machine, in MB/s.

## A path that drops large bursts

It drops a burst of over 2,040 bytes whole. The ping that ended a suspension of offload had two bare envelopes, so it passed, and the next real burst was lost again.

| option | by default | with `SENNIT_OFFLOAD=off` |
|---|---|---|
| as it was, from the study | 4 to 10 | 57 to 135 |
| the ping is as large as what was in flight | 5, 8, 9, 27 | 96, 114, 131 |
| that, and offload is suspected after two losses and not five | 99, 119, 140 | 107, 107 |

**My wrong guess** was that the ping was the whole fault. With it mended, one rank of the two never suspended offload at all. Its lone retransmissions got through, so it seldom lost five in a row.
Two losses are common on a lossy path, and each test now costs up to 64 KB. So for a second after a ping has passed, five are still needed. The night on three hosts, in three turns:

| loss | before, s | after, s | offload was suspended |
|---|---|---|---|
| 1% | 0.60, 0.58, 0.57 | 1.03, 0.59, 0.58 | 2 or 3 times |
| 10% | 0.96, 0.79, 1.08 | 0.72, 0.87, 1.04 | 3 or 4 times |

The slow first run sent no more packets than the others. Two options were not built. A ping that is always a whole burst would flood an overflowing port from senders of small messages.
Suspensions that grow longer at each relapse would keep offload off for half a minute after heavy random loss.

## A path that marks every packet

Each mark reduced the window, which stayed at its least: 5 to 13 in the study, against 490 to 810 without marks. QUIC's sender stops using ECN when ten packets in a row come back marked. Here the receiver has the window,
and senders never hear of marks. So the receiver stops heeding a machine's marks once ten reductions have failed to remove them, and heeds them again at the first data without one. That needs nothing on the wire.
It gave 751, against 1,363 without marks and 901 for TCP through the same switch. A queue that others keep above its threshold for ten of our windows is misjudged in the same way, and we then back off on loss and delay alone, as without ECN.

## Addresses

Whether an address reaches other machines was judged by its device, so a routed address on `lo` tied with 127.0.0.1. It is now judged by the address. It still ranks below an adapter's, since shared service addresses are kept on `lo` too.
Among IPv6 addresses the kernel lists and prefers a temporary one, which does not come back when its link does. Both ways of choosing now pass it over.
