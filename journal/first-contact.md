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

## What it costs the processor

An independent study of 9eaccee6, made by a model, found that a first contact cost a receiver 80 to 135 µs, against 30 to 35 for a known sender. We guessed at the three HMACs, of the hello and
the two keys, and thought of a shorter introduction with one key for each machine. A profile showed SHA-256 at under 1%.

The cost was the search for shared memory. Whenever a session opened, the router asked whether the peer listened on this machine: an HMAC for a name, two `connect`s that walk the kernel's table of
abstract sockets, and a socket opened and closed. A sender did it twice. Now the kernel is first asked whether it has the peer's IP address at all, by one `bind` that fails.

| option | verdict |
|---|---|
| Ask only for peers at our own IP address. | Ranks of one machine on different adapters would disagree about their route, and never meet. |
| List the machine's addresses once, or remember the foreign ones. | An address that comes later causes the same disagreement. |
| **One failing `bind` for each new peer.** | Chosen. It keeps nothing, so it cannot be out of date. |

With `hub-cost --first-sender 64 --receives 256 --gap-ms 300 --rounds 3` on five netlab hosts of 64 ranks, the root took these µs for each sender. The machine, a Zen 5, was very busy, and the build had no LTO.

| two runs each, in turns | first contact | the two later rounds |
|---|---|---|
| before | 100; 54 | 68, 71; 37, 57 |
| after | 43; 36 | 56, 65; 37, 47 |

**P5, nonces and replays are as they were,** since no packet, key or rule of the handshake changed. An introduction still echoes the nonce for handshake epoch 0, which serves once in an incarnation's life.
Each direction's key still comes from both nonces and both incarnations. The question that is skipped only chooses between shared memory and the network, and its answer for a foreign address was always the network:
an endpoint binds its address before it listens. The one exception is an address that has been taken from the machine since. A peer at another of its addresses then tries the network and fails, unless the other speaks first.

A join of over 8.5 s [used to turn introductions off](late-introductions.md).

## The checks

A third of the simulator's fault runs name every incarnation, a third half of them, and a third none. The planted bug `forgets_ended_sessions`
wipes the peer's record when a session ends, and `P5-fresh` finds the replay within some hundred seeds. The fuzzers' conversations open both ways, and
`tests/reliable/introduction_test.cpp` stages each case.

## The handshake that came first

Introductions fall back on this handshake, which is still in use. The rules below for when a deadline starts are not:
[one deadline](rate-contract.md#one-deadline) replaced them all. A *life* is an incarnation, and a *greeting* is a first hello.

**The problem.** Incarnations are random and cannot be ordered, so only freshness can tell a new life from a delayed
packet of an old one. In a halo exchange both sides also speak first at the same instant, so crossing greetings are the
usual case, not a corner.

**Options.** A client and a server role with four packet kinds needs a tie-break for crossing greetings, and two round
trips before data. Remembering each challenge lets replayed greetings overwrite the real one. We chose one symmetric
packet, and a challenge that is a function of our life, the peer and an epoch. Answering a greeting changes no state, data
leaves after one round trip, and crossing greetings open the same session.

**What was wrong on the way,** found by walking through replays before writing it:

- *Answering stale answers.* A replayed greeting draws an answer with our next nonce. If the peer answered that in turn, it
  would prove freshness, and two healthy endpoints would replace their session. Only greetings and confirmations are answered.
- *A session id made of the receiver's nonce alone.* Two lives of a peer can be offered the same nonce. If the old life's
  confirmation wins, the new life's data lands in the old life's stream. The id mixes both nonces.
- *Trusting "no session".* It is unsigned, and is also drawn by data that overtakes its own confirmation. It only causes
  the confirmation to be repeated.

**Found by a test.** With every packet over 300 bytes dropped, the session failed as `peer_unreachable`, not
`path_drops_data`: the acknowledgements had grown past 300 bytes with ranges, and were dropped too. They are now capped to
fit the smallest packet, and shrink further when the sender seems not to hear them.

**Found by the independent check** (`sennit chaos`), three times about when a deadline starts.

- A peer that is cut off and then reachable only by small packets has been out of reach since the cut, so its silence counts
  towards the deadline for data. But a restarted peer inherited its old life's silence, and was failed after 2 s. Our first
  mend ignored all silence before a first meeting, and the simulator then found an operation pending for 13 s (seed 138289).
  A hello now carries its life's age, and a silence counts for at most that long.
- A send can wait for a receipt that is stuck behind lost data in the *peer's* stream. The peer would fail the session and say
  so, but if it was paused first, the error came after 14.5 s. Missing inbound bytes now have the same deadline.
- A process that wakes from a pause blames nobody for 1.4 s. One that stalled again and again renewed that grace for ever, and
  reported a dead peer after 24 s. The grace now ends once the peer has been silent for a deadline of waking time.

The last 200,000 seeds found the opposite fault (seed 97231): a silence was still held against a session that had since moved
hundreds of kilobytes, so a 4.8 s pause, some bad luck and a 1.7 s cut added up to a failure. It is now forgotten once 8 KB
that left after it have arrived.

**A straggler passed for progress** (`sennit chaos`, seed 4111). On a path that had begun to drop all large packets, one from
before the trouble arrived 8 s late. It moved the acknowledgement, so the deadline for stuck data began again: no error after
13.2 s. The sender cannot tell which copy was acknowledged. We considered counting a stuck spell as a silence, or timing each
byte from its first sending; the first misses spells of under a second, and the second fails a session that is slowly repairing
a large window. But the receiver can tell, by the stamp. It now drops data that comes more than a sixteenth of the deadline
(0.53 s) behind a later packet, which the sender has long since repeated. `tests/reliable/late_packet_test.cpp` has the cases.

**A second silence hid the first** (seed 4114). Large packets began to vanish while the peer was paused. It woke and acknowledged
what lay in its socket, so the stuck data counted from the pause, as it should; but a later short cut replaced that silence, and
the error came after 10.5 s. Two silences are now one if our data was stuck from the first through the second. Joining all that
follow closely would be wrong: a watched idle peer is "silent" for over a second between any two probes.

**A peer that woke for 40 ms, and an answer that was stuck** (seed 4117). A silence counted towards stuck data only after eight
futile repairs, which a short waking does not hold, and never towards the peer's own stream, behind which a receipt may wait. Both
gave errors after 11 to 12 s. Counting it always was too much: two pauses of 4.9 s with 40 ms between them then failed a good path.
Now each stream remembers the silence, and it counts once the peer has answered something that left after the stream got stuck.
A peer that wakes too briefly for even that round trip still gets a new deadline. `tests/reliable/waking_test.cpp` has the cases.

### An incarnation that starts late, which the one deadline later mended

We greet an absent peer, a life that started 7 s later answers, and the path drops all large packets. What was posted first then
waits for up to 17 s (`Waking.DISABLED_NorDoesALifeThatStartsLate`). None of these was built:

- Counting the whole greeting towards the deadline would fail the new life's session in a hole of under 5 s, which
  `Trial.ANewLifeDoesNotInheritAHandshakesDeadline` forbids.
- Failing what is pending whenever the life that answers started over 3.5 s into the attempt would keep both rules. But every
  send to a peer that starts 4 to 8 s late would then fail, on a sound network, to hurry an error on a very rare one.
- The right mend is to hold the old posts out of the stream until a full packet has been echoed, and to fail only them. Messaging
  would have to fail some of a peer's operations and not others, which it cannot yet.
