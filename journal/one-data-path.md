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

**By default, the night takes 0.52 to 0.64 of its former time on `clean`, and large transfers 0.37 to 0.56. Most of that comes from the cipher.** "Before" is 9eaccee6 and "after" is 599937c7.
Both were built with only the package groups `build` and `bench`, so 9eaccee6 used AES-GCM by OpenSSL 3.0, and 599937c7 AEGIS-128L by VAES with AVX2. The two took turns on two otherwise idle virtual machines
of 32 cores, both AMD EPYC of family 25, model 1 (Zen 3), with VAES and without AVX-512. No run failed, and none was left out. [The results](results/one-data-path.txt) list every run and its seed, and
[the page on performance](../docs/performance.md#default-settings) has the commands, which ran in each commit's checkout.

Nights and the all-to-all are in seconds, and transfers in ms for a GB. A cell gives the median and range of 3 runs, or of 6 on `clean` at 4 x 2 and 3 x 8.
A speed is against the best tuned baseline over plain TCP that ran beside that commit.

|  | by default, before | after | unencrypted, before | after | speed by default, before | after (worst round) |
|---|---|---|---|---|---|---|
| the night on `clean`, 4 x 2 | 1.37 (1.21-1.47) | 0.713 (0.635-0.822) | 0.615 (0.571-0.667) | 0.635 (0.570-0.729) | 0.56 | 1.10 (0.98) |
| the night on `clean`, 3 x 8 | 2.17 (2.02-2.32) | 1.25 (1.12-1.38) | 1.12 (1.09-1.21) | 1.14 (1.09-1.21) | 0.64 | 1.10 (0.99) |
| the night on `clean`, 2 x 14 | 2.06 (1.77-2.17) | 1.31 (1.13-1.42) | 1.24 (1.18-1.28) | 1.34 (1.10-1.60) | 0.73 | 1.29 (1.14) |
| the night on `wire`, 4 x 2 | 0.788 (0.741-0.915) | 0.611 (0.584-0.662) | 0.631 (0.531-0.669) | 0.605 (0.548-0.614) | 1.18 | 1.59 (1.53) |
| the night on `lossy`, 4 x 2 | 0.491 (0.421-0.593) | 0.385 (0.348-0.393) | 0.350 (0.333-0.388) | 0.372 (0.334-0.383) | 3.47 | 4.66 (4.41) |
| the all-to-all on `clean`, 4 x 2 | 0.931 (0.866-1.07) | 0.530 (0.470-0.595) | 0.487 (0.436-0.514) | 0.499 (0.445-0.534) | 0.34 | 0.63 (0.61) |
| sends of 32 MiB, four cores a side | 313 (282-328) | 138 (133-148) | 128 (110-134) | 131 (107-144) | 0.64 | 1.28 (1.16) |
| reads of 32 MiB, four cores a side | 331 (312-342) | 185 (179-200) | 185 (182-193) | 177 (172-180) | 0.54 | 1.15 (1.00) |
| writes of 32 MiB, four cores a side | 292 (272-340) | 138 (136-140) | 139 (130-151) | 135 (133-141) | 0.67 | 1.17 (1.11) |
| sends of 1 MiB, one core a side | 1,136 (1,011-1,144) | 423 (393-605) | 388 (356-415) | 354 (302-511) | 0.21 | 0.45 (0.44) |
| reads of 1 MiB, one core a side | 1,048 (1,022-1,088) | 428 (408-579) | 347 (343-353) | 374 (371-381) | 0.25 | 0.47 (0.46) |
| writes of 1 MiB, one core a side | 1,038 (1,032-1,101) | 404 (394-480) | 283 (283-370) | 297 (295-297) | 0.20 | 0.56 (0.45) |

**The path without the new cipher gains about a tenth.** With `-c sennit sennit:SENNIT_CIPHER=aes-gcm`, the night on `clean` at 4 x 2 took 1.41 s (1.07-1.49) with OpenSSL and 0.704 (0.614-0.736) by default,
where 9eaccee6 took 1.60 (1.50-1.66). Three runs with that spread do not fix the tenth well. The same 9eaccee6 took 1.37 on the other machine, so compare only within a row.
A site that had installed ipsec-mb gains less than the table shows: with it, [an earlier run](encryption-by-default.md) of the old path took 0.966 s, on yet another machine.

**One case is slower.** An unencrypted read on one core takes 8% longer, and the ranges do not overlap. That fits the loss of the reply's train. Most other unencrypted medians are 1% to 8% worse too, and a few are better,
but all those ranges overlap. Unencrypted, the new path gains nothing that these runs can show.

| | goal | reached |
|---|---|---|
| the night on `clean` at 4 x 2; 3 x 8; 2 x 14 | 1.3; 1.5; 1.5 | 1.10; 1.10; 1.29 |
| the night on `wire`; `lossy` | 2; 5 | 1.59; 4.66 |
| the all-to-all | 0.9 | 0.63 |
| large transfers on four cores; on one | 2; 0.85 | 1.15 to 1.28; 0.45 to 0.56 |
| what encryption adds to the night on `clean` at 4 x 2; 3 x 8; 2 x 14 | at most 8% | 12%; 10%; nothing that shows |

So the goals stay open. Even unencrypted, every one of those speeds would miss its goal, so a cheaper cipher cannot close the gap.
Not measured were a processor with AVX-512, one without VAES, arm64, ipsec-mb, 256 busy peers, `shallow`, phases, collectives, small messages, and anything through MPI, libfabric or Python.

### Each step by itself

This could not be established. The machine was a Zen 4 with a load of 100 on 32 cores and no performance counters.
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
