# One data path

**The problem.** Encryption is the default, but the fast paths were those of the other mode. Five places built a data packet and four checked one, and neither
the trains nor the short path ran with a cipher. The figures in the first two sections are from an independent study of 9eaccee6, made by a model.

## What the study found

With default settings on a Zen 3, the night had 0.60 of tuned TCP's speed and an all-to-all 0.31. Without encryption they had 0.96 and 0.69.
A ping-pong of 64 bytes took 3.0 µs of user time against 2.0, of which AES was only 4%: small messages paid for the lost short path. At 256 KiB it was 114 µs against 50, and the cipher was 58%.
A cache of 64 keys served all sessions, so sealing 128 bytes took 125 ns with one peer, 488 with 64 and 576 with 256.

## The roofline

These are speeds against 9eaccee6, from the study's trial on a Zen 5 at 4 x 2. Each row includes those above it.

| | night | all-to-all | 1 MiB on one core |
|---|---|---|---|
| trains with encryption | 1.03 | 1.05 | 0.99 |
| sealing straight from the user's buffer | 1.03 | 1.07 | 1.07 |
| the short path | 1.05 | 1.08 | 1.09 |
| AEGIS-128L on four packets at once | 1.20 | 1.21 | 1.24 |
| **the roof: a copy in place of the cipher** | 1.30 | 1.37 | 1.30 |

On a Zen 3 the first three together were within the noise. They matter chiefly because a cipher for several packets needs runs. Even at the roof, the all-to-all
and one-core bulk have only about 0.8 of TCP's speed. Unencrypted, a step of the all-to-all waits for 386 µs where TCP's waits for 85.

## What was built

`wire::BurstCodec` has one `seal` and one `open`, which touch no session. The checksum is just its other protection.

- **Each packet has its own source.** A body that is one piece of a user's buffer is read from there, and any other is gathered in place first. So a record's head,
  small records and retransmissions all join one run. One source with a stride, which was the first plan, would have broken the run at every head.
- **Prediction follows opening.** Opening is in place and cannot be repeated, so a packet that then fails the prediction takes its result along to the general path.
- **An active session holds its two keys.** An idle one holds none, and derives them again.
- **The reply to a read is no longer kept as a train.** That gained unencrypted reads 10.6% on two cores and 3.8% on one ([bursts.md](bursts.md)). It cannot serve a cipher,
  since a retransmission needs the plaintext. Unencrypted reads give that gain up.
- **The simulator's fixed policy is gone** from the shipped code. It had a window of 128 packets for each peer and one timer of 200 ms. In an incast of 64 KB it had 4% goodput,
  and dropped 79% of its packets. [first-version.md](first-version.md) has its other figures.

The study had ruled out opening into the receive's buffer (0.4%, and unverified bytes would reach the user) and one tag for a burst (4%, and one loss would cost the burst).

## What it gains

**This has not been established.** The only machine was a Zen 4 with a load of 100 on 32 cores and no performance counters, so the night, the all-to-all and bulk were not timed.
These are µs of processor time for a message, for both sides in one thread over loopback, with AES-GCM and LTO. Each is the median and range of five runs in turns.

| | 64 B | 256 KiB | a read of 256 KiB |
|---|---|---|---|
| before | 9.4 (8.6-10.5) | 193 (183-248) | 260 (151-278) |
| the new path, a packet at a time, without prediction | 9.7 (8.2-9.9) | 229 (184-264) | 223 (152-276) |
| and sealing bursts | 9.8 (9.2-9.9) | 222 (138-254) | 206 (141-267) |
| and opening bursts | 9.4 (7.3-9.7) | 236 (157-246) | 175 (163-272) |
| and the short path | 8.7 (8.1-8.9) | 248 (146-254) | 226 (152-259) |
| the same, opening 16 packets at a time to stay in the first cache (not kept) | 8.5 (7.1-9.0) | 231 (140-248) | 167 (162-255) |
| unencrypted, before | 8.6 (6.5-9.4) | 110 (102-111) | 127 (103-144) |
| unencrypted, after | 8.6 (6.6-8.9) | 101 (83-132) | 139 (92-144) |

Only the short path shows at all. For large messages the noise is larger than any difference, and would hide a loss as well as a gain.
With 256 peers in one thread, messages of 1 KiB took 94 µs before and 93 after, which measures the 257 endpoints and not the keys.

## What failed

- **Keys cost memory.** With AES-GCM, an endpoint with 4,096 busy peers took 16.85 MB, against its limit of 16.78. A session now keeps an id of each key instead of its name,
  and none while it is connecting. AES-GCM remains close to that limit. An AEGIS key needs no memory of its own.
- **The first key was made in the midst of a pass.** It loads the cipher's library, and OpenSSL 3.0 crashed there when the address space was limited. An endpoint now makes one key as it opens.
