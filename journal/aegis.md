# AEGIS-128L on several packets at once

**The problem.** Encryption is the default, and it made Sennit slower than plain TCP. An independent study of 9eaccee6, made by a model, measured this on an idle Zen 3.
Installed as the README said, Sennit had 0.60 of tuned TCP's speed on a night that it was not tuned on, and 0.31 on an all-to-all. Part of that was an oversight: only the tests' packages
included ipsec-mb, so users silently got OpenSSL 3.0. With ipsec-mb the figures were 0.75 and 0.39, and without encryption 0.96 and 0.69.

## Which cipher

The figures of this table are the study's: ns to seal and to open a body of 1,422 bytes.

| option | Zen 3 | Zen 5 | |
|---|---|---|---|
| AES-256-GCM, OpenSSL 3.0 | 664; 680 | 567; 584 | What users had. |
| AES-256-GCM, ipsec-mb 1.3 | 413; 414 | 118; 109 | It uses vector AES only with AVX-512. |
| AES-256-GCM, ipsec-mb 3.1-dev | 398; 392 | 150; 101 | No gain on a real Zen 3, though emulating one had promised it. |
| One AES-GCM tag for 44 packets | | 83; 83 | The night gained 4%, and at 1% loss a third of the bursts would fail. |
| AEGIS-128L, libaegis | | 153; 202 | One packet cannot fill the AES units. |
| AEGIS-128X2 or X4, libaegis | 134; 179 | 119; 161 | Starting and ending a wide state eats the gain. Debian 12 lacks the library. |
| **AEGIS-128L, one packet in each lane** | **97; 89** | **55; 56** | As cheap as the copy and the CRC, which took 104; 101 on the Zen 3. |

No library works on several packets at once, and Debian 12 has none for AEGIS at all. So we make one exception to the rule of [encryption.md](encryption.md), and write the cipher.
It is far simpler than the AES-GCM that we once removed: it has no key schedule and no field arithmetic. Its key has 128 bits, and FIPS does not approve it, so `SENNIT_CIPHER=aes-gcm` stays.
The study found AEGIS-256 to take 1.4 to 1.5 times as long for a lone packet.

## The roof

All figures from here on are ours, from a virtual Zen 4 (family 25, model 17) at about 3.6 GHz. **Its other cores were overloaded,** so we took the best of 400 short trials, and those still differed by about 10%.

`vaesenc` takes 4 cycles. The core starts two a cycle on 128 or 256 bits, and one on 512, so it does at most 4 rounds a cycle. An update is 8 rounds, and a full packet needs 63 updates:
10 to start, 1 for the header, 45 for the body and 7 to end. So the roof is 126 cycles, or 35 ns. A lone packet is bound by latency instead: 4 cycles for each update, or 70 ns, and 23 ns for one of 124 bytes.

The AES units are not the tightest bound, though. The loop for four packets also has 6 logical operations, and 8 that move bytes between lanes and memory. Each of these 22 takes one of the four vector pipes
for two cycles, which makes 11 cycles for each update and about 45 ns for a packet.

| ns to seal from another buffer; to open | 44 full packets | 2 | 1 | 1 of 124 bytes, in place |
|---|---|---|---|---|
| the AES units' roof | 35 | 35 | 70 | 23 |
| VAES with AVX-512 | 65; 61 | 69; 61 | 98; 106 | 32; 32 |
| VAES with AVX2 | 78; 72 | 71; 72 | 108; 117 | 33; 34 |
| AES-NI | 137; 136 | 137; 132 | 138; 132 | 36; 34 |

Through `PacketKey`, by `micro-cipher`, as the least processor time of 25 short runs:

| ns to seal; to seal and open | 44 full packets | 1 | 1 of 124 bytes | deriving a key |
|---|---|---|---|---|
| AES-256-GCM, ipsec-mb 1.3 with AVX-512 | 197; 372 | 207; 392 | 68; 120 | 489 |
| AEGIS-128L with AVX-512 | 57; 118 | 119; 222 | 48; 79 | 284 |

## What was tried

Each row changes one thing. The figures are for AVX-512 unless they say otherwise.

| | result |
|---|---|
| No prefetch of the next group's source | From a source that is not in the cache, sealing took 264 ns against 141. With AVX2 it was 362 against 196. The prefetch is kept. |
| Adding the message to S0 and S4 before the round, as the specification writes it | A lone packet took 111 ns to seal, against 104 when the round adds the message and the state is added afterwards. That is kept, though it is near the noise. |
| Adding both after the round | 127 ns. We had guessed that this would be best for opening. It was not: 118 against 113. |
| With two lanes, storing four halves in place of two permuted registers | 72; 69 against 74; 71. It is kept, as it is no slower and needs no shuffle. |
| Unrolling the loop twice, which spares the moves between registers | No change. |
| A header of 32 bytes, so that the bodies are aligned | No change, so the wire stays as it is. |
| Leaving out the stores, to see what they cost | 46; 47. So putting the lanes back into packets is most of what remains above the pipes' bound, and the next two rows did not make it cheaper. |
| Reading and writing 64 bytes of each packet at once, with a full transposition | No change: 68; 64 at best. |
| Storing each lane's 16 bytes by itself, with no shuffle | 74; 72 at best. |
| clang 19 in place of g++ 12 | 84; 71 against 72; 70. |

The last, partial block needs no masked instruction and no buffer on the stack. It is copied into the packet before the cipher starts, and a trailer follows it there, so whole registers can be read and written back.
arm64 runs one packet at a time. It has been tested only under qemu, and never timed.

## Choosing the suite

The difficulty is the introduction, which carries data before its sender has heard from the peer. An idle peer has also no byte to spare, and the hello no flag.

| option | |
|---|---|
| A field in the hello, with AES-GCM until the answer | Every first contact would need both keys, and a session would change its cipher midway. |
| A bit in each packet | A receiver would choose its cipher by a bit that it has not yet verified, and hold both keys. |
| The offer in the table of addresses | Each way of naming a peer would have to carry it: jobs, libfabric's names and `insert`. |
| A bit of the incarnation | This was our first plan, since an introducer knows it. But programs may choose their incarnations. |
| **A bit of the session's nonce** | Chosen. |

A session is its pair of nonces, and it uses AEGIS if both have their top bit set. The hellos sign them, and the keys and ids are derived from them. So no state is added, and two sides that disagreed would simply not have
the same session. Crossing hellos, dormant sessions and restarts need no new rule, and bundles and relays carry finished packets. A nonce loses one of its 64 bits.

An introducer works out the peer's nonce as if the peer's offer were its own. If it is wrong, the introduction is turned down like any other, and nothing fails. We expected that to cost one round trip. It costs two,
as for any introduction that is turned down, because the data is sent again only when the new session's first ACK shows it missing. Only pairs that differ pay this, once.

## Packages

The default now needs no library for its speed, so `./run`, the .deb, the wheel, conda and Spack all get it with no new dependency. ipsec-mb stays optional. It serves only AES-GCM, conda-forge lacks it,
and a site that needs AES-GCM for its rules may well need OpenSSL's. `sennit info`, `sennit doctor` and the night's report say which code runs and, if it is OpenSSL's, why.

## How we know that it is right

libsodium gives only the tag of 256 bits, and ours of 128 cannot be computed from that. So the tests have a plain implementation that gives both. libsodium vouches for its text and its long tag at every size up to 9,000 bytes,
and it vouches for every width at those sizes. The specification's vectors check the short tag directly, in every lane.

## The review of nonces, keys and tags

A model that wrote neither the cipher nor [the one data path](one-data-path.md) read both, in order to break them. It is no outside audit.

| question | what it found |
|---|---|
| Is it the published algorithm? | Yes. Each step and the nine vectors were compared with the draft's text. A partial block reaches at most 15 bytes into a trailer of 24, and writes them back unchanged. |
| Can a nonce repeat? | No way was found. Every seal takes its numbers from `take_numbers`, which raises the endpoint's floor at once. A refused burst has spent its numbers, a bundle carries finished packets, and a retransmission is sealed afresh. Each direction, session and epoch has its own key. |
| Can the suite be lowered, or AEGIS be forced on a process? | No. A session's own nonce is always one that its endpoint made, so without the offer it has AES-GCM. The key's label and name both depend on the suite. |
| Are tags compared in constant time? | Yes. In g++ 12's code for each x86 width, each lane's verdict is one `sete`, with no branch before it. |
| Can unverified or replayed bytes land? | No way was found. The short path, trains and the general path all follow `open` and the replay window. What a lane has opened counts only under the same key. A train that begins with a replay is not taken. |
| Can a device see plaintext? | No. Staged bytes are sealed before any flush, an encrypting endpoint lends nothing, and one whose transport throws is given up without a flush. |
| Do keys outlast their lanes? | Yes, since each burst and slot has a copy. That copy stays in memory until it is overwritten. |

It changed two things.

- **Nonces ended in zeros.** Most sessions begin at the same few numbers, so one guess at a key could be tried against all recorded sessions at once. A billion sessions would have left 98 bits of the 128.
  The last 8 bytes of each nonce now come from the derivation, which had them to spare. That costs one load for each group, which was not timed.
- **OpenSSL's lack of memory on a lane would have ended the process.** A thread copies the key's context at its first packet, and a failure threw an error that no worker catches.

Two things remain.

- **AES-GCM now costs memory for each active session:** 2.2 KB with ipsec-mb and 5.0 KB with OpenSSL, besides the 1,376 bytes that each has. An idle one still has 64. `sennit sim peers --peers 4096 --loss 1` took 9.8 MB with AEGIS, and 19.0 MB with ipsec-mb.
  The test's limit is 16.8 MB, so it would fail on a processor without AES instructions. OpenSSL's share could be halved by keeping no context that is only copied.
- **A connecting session has a codec for checksums.** All four callers of the transmitter, the short path and the demultiplexer check that the session is open first, and the simulator asserts it. No type enforces it.

The trials `tapped` and `sealed_bundles` raised two alarms, and both were [errors of the checks](replaced-tests.md#the-cipher-and-the-one-data-path). Fresh seeds of the simulator, encrypted and mixed, and two recorded loads with 32 faults raised none.
