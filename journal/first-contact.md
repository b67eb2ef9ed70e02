# A request in the first packet

**The problem.** At 8,000 ranks each meets about nine new peers in every step, and a chain of ticket, read and write paid for two
handshakes. Where a rank waits tens of milliseconds for its core, a round trip costs a round of the scheduler. A traced run on 250 real machines
showed worse: in nearly every step one request overtook the confirmation that should have opened its session, was dropped, and waited
0.6 s for a keepalive. That was 0.6 s of a 0.98 s step.

## Options

| option | verdict |
|---|---|
| Open all sessions at the join. | 64 million sessions, of which a slice uses a tenth. |
| A packet kind of its own for early data, with a cache of those seen, as TLS 1.3 has. | A second state machine, and a cache needs a clock to bound it. A pause has no bound. |
| **Let the sender work out the challenge.** | Chosen. The nonce was already a function of an incarnation, a peer and an epoch. Keyed by the job's key, anyone who knows the incarnation can compute it for epoch 0. |

With that, an introduction is an ordinary confirmation, and the rules that were there cover crossing introductions, an introduction that crosses
a first hello, and the fall-back. The epoch moves when the session opens, so the nonce never serves again.

Three things had to follow.

- **A session id can no longer hold the receiver's index for the sender,** which the sender does not know. It holds a hash of the sender's
  address, and the peer table, which is hashed by address anyway, finds the session. That needs no memory.
- **The sender does not know the peer's packet size.** Every ACK frame now says it, in two bytes.
- **"I never held your session" became "I never took a packet of yours".** A peer whose own introduction was lost in a partition has held a
  session with us that we never saw. Our first send to it would have failed long after the partition.

## A packet of its own, or a trailer

The first version sent the introduction as a packet before the data. That keeps the race above, now for every first contact, and costs a hub
one packet more for each sender. So the confirmation, of either kind, rides behind every packet until the peer is heard. It has no timer of
its own any more: the probe timeout repeats it. It is a trailer and not a prefix so that a relay's mask still covers the session id.

## A peer that has restarted

An operation for a named incarnation fails if another one answers, because the old one may have carried it out. Before, the first operation
between two ranks that had never spoken reached whoever was there. We considered letting it carry on if the new incarnation is older than our
first packet. That compares two clocks, one of which may have stood still in a suspended machine, and the price of a mistake is a message
delivered twice. A program has to handle that error for every peer that it has spoken to anyway.

## Who knows an incarnation

All endpoints of a rank share one, in every epoch, so the address table grows by 8 bytes a rank: from 53 to 117 KB at 8,000. The
collectives' endpoint lists every rank for this. The monitors still open by the challenge: they watch their neighbours in the tree from the start,
and want a session before there is anything to say.

A libfabric name is a `sockaddr_in`, whose eight spare bytes a client may leave uninitialised in an address that it builds. Rubbish taken for an incarnation would
fail the first operation, so 16 bits are a check and the incarnation has only 48. That is used only where the kernel chose the port, so that two incarnations seldom
share an address at all. A `sockaddr_in6` has no room.

## What it gained

[tail-loss.md](tail-loss.md#one-allowance-learned-from-late-answers-and-real-losses) has the night on real processes. Simulated, in a gather of 4 KB from 7,999 at 100 µs a packet
(`sennit sim incast --senders 7999 --size 4K --first-contact --per-host 8 --round-trip-us 1000 --queue 64M --socket 8M --tunnel-us 100`), the hub receives 6.9 packets
a sender and sends 3.8, in 8.6 s. With `--challenge` it is 7.6 and 4.6, in 9.7 s. Five are needed; the rest are repeats and keepalives from senders that wait in the hub's queue.

A nonce used to cost an HMAC, several times for each hello, and is now a SipHash. A first contact signs one hello and verifies one, where it took three of each.

An incast at first contact got worse at first: 3.3% of packets were dropped, against 2.6%. The cause was older. A sender's queueing delay is unknown until its first
round trip, which ends with its message, so the window grew as if there were no queue. A newcomer is now presumed to meet what the last sender met. Simulated,
`sennit sim incast --first-contact` went from 87% goodput to 97%, with 1.2% drops. One run with a slow receiver and 64 KB messages took 8% longer, and one with 4 KB 11% less.

**Not done.** A session that has been silent for 4.25 s is [dormant](restarts.md#sessions-that-lapse), and its next use still costs a round trip. In a whole night, rather than
a slice, most contacts are of that kind.

## The checks

A third of the simulator's fault runs name every incarnation, a third half of them, and a third none. The planted bug `forgets_ended_sessions`
wipes the peer's record when a session ends, and `P5-fresh` finds the replay within some hundred seeds. The fuzzers' conversations open both ways, and
`tests/reliable/introduction_test.cpp` stages each case.
