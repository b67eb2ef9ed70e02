# Attacking it

The admission and the cipher were designed with the protocol. This is what a review, attacks with real processes and
fuzzing then found. Every defect below came from reading the code with an attacker in mind. The fuzzers found none.

## Two ways in without the key

Both need only an ordinary account on one of the job's machines, and both worked at the first try
(`tests/security/squatter_test.cpp`, before and after eb377a4).

**Taking a dead process's port.** The id was `receiver's nonce ^ mix(sender's nonce)`, on the belief that only somebody
on the path sees a hello. But whoever binds the port of a crashed process is on the path. It answers the next packet with
no-session, is sent a confirmation that holds both nonces, and can then speak in the session: acknowledge, send, write.

| option | |
|---|---|
| Ignore no-session | A restarted peer would be found only after the 8.5 s deadline. |
| Hide the nonces in the hello | Nothing on the data path, but a refusal must quote one, so it needs a keyed permutation of our own making. |
| Keep an HMAC of the nonces for each session | 16 more bytes in a record that is held to 64. |
| **SipHash of the nonces, under the job's key** | Once for each transmission and each run of packets that arrives. |

The low 24 bits of an id are an index and follow from the nonce, so the squatter has 40 bits to guess within the 8.5 s
that the session has left.

**Relaying the shared-memory handshake.** Each greeting is signed over the address called and the greeting before it,
which stops a replay but not a live relay. The attacker listens at an address before its owner starts, takes a call,
gives the name up, and passes the greetings between caller and owner. The descriptors of the rings travel through it.
Greetings now name their sender's user, and the kernel (`SO_PEERCRED`) must agree. Demanding our own user would have been
simpler, but would shut out two users who share a key.

## A flood that costs more than its packets

A stranger's hello drew a refusal, up to 2,000 a second, which looked cheap. With a forged source on the victim's own
subnet it is not: the kernel holds each refusal for the 3 s that ARP takes to give up, and charges it to our socket, which
then has no room for real traffic.

`bench/run flood -r 2 -n clean -t forged --steps 1000 -c sennit:SENNIT_SOCKET_BYTES=208K` (the stock socket buffer):

| refusals to unknown addresses | no flood | 50,000 packets a second | speed kept |
|---|---|---|---|
| 2,000 a second | 1.13 s | 11.6 s (11.0-12.2) | 10% |
| 20 a second, 64 at once | 1.10 s | 1.10 s (1.03-1.17) | 100% |

Known peers keep the old rate, from a budget of their own, so a flood cannot use up the no-sessions by which they learn
of a restart. The price: of very many ranks with a wrong key, most will report `peer_unreachable` and not `peer_refused`.
Left as it is: the answer to a *signed* hello is not limited, so a holder of the key can slow a peer in the same way.

## What a holder of the key could do

| | now |
|---|---|
| Acknowledge "-5" with a range that wraps past 0. Only the range's end was held against what had been sent. | Such a range does not parse. |
| Claim a whole window and send a byte now and then. It never counted as stalled, nobody else was granted anything, and waiting for a grant never times out. | After a second without any grant, what is outstanding is written off. |
| Sign hellos from 16 million made-up addresses, after which the endpoint stopped. | `SENNIT_UNLISTED_PEERS`. |
| Acknowledge every other byte, splitting one flight into millions. | Ranges are ignored beyond 8,192 flights. |
| Fill a queue that nobody reads, with empty writes that carry data, or empty messages for a multi-receive. | `Limits::unread_completions`. |

Smaller ones: stamps are 40 bits, so a packet replayed after 39 hours seemed to come from the future and proved a dead
peer alive for ever; the key's folder in `/tmp` could be another user's; and `ulimit -f` killed the process with SIGXFSZ
when it sized its shared memory.

## Found later, from the outside

**A live port could be stolen.** To open a second socket on its port, an endpoint set `SO_REUSEADDR` on both for a few
microseconds. Any user who called `bind` in a loop got in, and the newest socket receives everything. `SO_REUSEPORT` shares a
port only within one user, so there is no window at all.

**A replay 40 hours later ended an encrypted session.** We had argued that a replay is harmless, because stream offsets
discard duplicates. But its timestamp was still read, seemed to be 38 hours ahead, and made every honest packet look too
late. There are two fixes, since there were two faults.

| | |
|---|---|
| A replay window (RFC 6479) | It needs consecutive numbers for each session, and a counter for each peer would cost 8 bytes for good. So a session that wakes starts at the highest number that any session has used. The receiver keeps 8 bytes for an idle peer, and only when it encrypts. |
| Widening timestamps forwards | The same fault needed no attacker: a job that was suspended for 40 hours with data in flight saw its peers' clocks step back. A peer's timestamp is now taken as earlier only if it is within two minutes. |

## A second review, after detours, bounces and shared liveness

This review went through every socket, name and file that can be reached without the key.
Each finding was first shown by a test that failed (`tests/security/{relay_port,files,outsiders}_test.cpp`).

**A dead relay's port.** The first review accepted that whoever takes a dead process's port reads what is sent there,
because those sessions are dead too. Detours broke that argument: a relay is sent packets of sessions between two *live*
processes, and ranks exit all the time. One such packet gave away the session's id, and so every forgery.

| option | |
|---|---|
| Let the envelope's tag cover the packet | It protects the way through the relay, but the forger sends straight to the receiver. |
| Encrypt on detours | Every job would need a cipher and replay state, and the payload size would change with the path. |
| Mask the id | A CRC is linear, so the checksum gives 32 of its bits back. |
| **Mask the id and the checksum on the way to the relay** | Two SipHashes for each packet at each end of that hop, and no bytes. It is QUIC's header protection. |

The mask is made from the envelope's tag and the packet's kind and offset, so the nonce in a hello does not unmask a data
packet. What is left: the holder of the port reads the payloads, and if the relay restarts *on the same port* it can send
altered copies of what it saw through it. The dissector no longer decodes this hop.

**Spliced pages, by the same mistake,** could show later packets to whoever still held an earlier one. Splicing is gone ([bulk.md](bulk.md)).

**The marker could be copied.** Its name was a keyed hash of the address, which nobody can work out, but which everybody
can read in `/proc/net/unix`. A user with an account on two machines copied it from one to the other, and the remote peer
then seemed local and was reported as `peer_exited`. The name now also depends on the boot id and the network namespace.

**`sennit stat` as root wrote to any file.** It opened `/proc/PID/fd/N` for writing, for an N that the process named. The
process needed only to hold a file open for reading. The descriptor is now pinned with `O_PATH` and must be an anonymous pipe.

**The trace's lock.** The file was made with mode 0666 less the umask, and `flock` needs only a descriptor that reads. So
any user could keep an endpoint in `close`, with the domain's lock held.

Smaller ones: a forged envelope with a 64 KB body cost 8,000 SipHashes before it was refused; and `sennit doctor` took its
own probes, returned by ICMP, for the other side's, and so for proof that the keys match (found by reading; it has no test).

## Encryption's cost

`build/bin/micro-cipher`, one packet encrypted and then decrypted:

| packet | one session | sessions take turns |
|---|---|---|
| 100 B | 0.61 µs | 1.48 µs |
| 1,472 B | 1.22 µs | 2.01 µs |

The guess was that deriving the key anew at each change of peer would be the cost to remove. It is 0.4 µs a side, once
for each burst, beside a system call of several, so no cache of keys was built. What the night pays for is bulk: OpenSSL
3.0 does 4.2 GB/s here (`openssl speed -evp aes-256-gcm`), its per-packet calls nearly halve that, and the payload can no
longer be sent from where it lies. The night's figures follow.

## The night under encryption and under a flood

These figures are from before the vector AES code ([encryption.md](encryption.md)).

The night on 4 hosts of 2 ranks, in network namespaces on one machine that was busy with other work (load 60 to 160 on 32
cores, so under `chrt -f 1`). Medians of 5 runs of 300 steps, in seconds, with their ranges.

`bench/run compare -c sennit sennit:SENNIT_ENCRYPT=1 -n clean wire lossy -r 5 --steps 300`, at eb377a4:

| network | plain | encrypted | time |
|---|---|---|---|
| clean | 0.272 (0.236-0.285) | 0.517 (0.490-0.548) | 1.90x |
| wire | 0.584 (0.577-0.694) | 0.779 (0.765-0.851) | 1.33x |
| lossy | 0.709 (0.686-0.796) | 1.02 (0.912-1.21) | 1.44x |
| shallow (3 runs of 100 steps) | 1.69 (1.66-1.70) | 1.69 (1.66-1.71) | 1.00x |

`bench/run flood`, at 6b3b8d5: a stranger aims 50,000 packets a second at rank 0. In bold, the speed that is kept.

| flood | clean | lossy |
|---|---|---|
| none | 0.284 (0.231-0.300) | 0.667 (0.620-0.814) |
| random bytes | 0.294 (0.265-0.300) **96%** | 0.801 (0.686-0.839) **83%** |
| hellos with a wrong key | 0.267 (0.232-0.275) **106%** | 0.713 (0.678-0.999) **94%** |
| the same, from forged addresses | 0.285 (0.254-0.313) **99%** | 0.718 (0.623-0.770) **93%** |
| full packets with guessed ids | 0.293 (0.271-0.300) **97%** | 0.699 (0.595-0.832) **95%** |

The ranges overlap, so differences of 10% here are noise.

## The fuzzers

Random packets die at the checksum, and random ids at the session table. So the deep targets run two real stacks against
each other, and the input is a script: post this, forge that record, alter this packet and seal it again, let time pass.
That reaches messaging at once, and costs speed: a few thousand inputs a second, where the bare decoders take a quarter of
a million. Most of the count in SECURITY.md is therefore the shallowest target's, and the table says which is which.

On 0.3, coverage showed two blind spots. The harness gave arrivals no packet size, so the short path turned every one down. And libFuzzer's
default growth of lengths kept scripts near twenty bytes for the whole of a short run. With `-len_control=0` the new `membership` target found
a false report that made a member skip a view and trip an assertion. Such a report is now dropped.

Finding nothing proves little, so eight bugs were planted by hand, one line each, and a target was given 25 s and its corpus:

| bug | target | inputs until it failed |
|---|---|---|
| A region's length is not checked | `packets` | 930 |
| An acknowledgement may exceed what was sent | `packets` | 12,213 |
| The wrapping range, from above | `packets` | missed; `formats` took 72,489 |
| A packet with a bad tag is accepted | `wiretap` | 1,455 |
| A reply may exceed its read | `rings` | 3,278 |
| A reference may lie beyond the outbox | `rings` | missed; 9,666 once scribbles were aimed at unread frames |
| The registry takes one rank too many | `rendezvous` | 39 |
| A receive can be canceled in mid-delivery | `calls` | 2,777 |
