# One hello, and a nonce that costs nothing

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

## A life that starts late: left unmended

We greet an absent peer, a life that started 7 s later answers, and the path drops all large packets. What was posted first then
waits for up to 17 s (`Waking.DISABLED_NorDoesALifeThatStartsLate`). None of these was built:

- Counting the whole greeting towards the deadline would fail the new life's session in a hole of under 5 s, which
  `Trial.ANewLifeDoesNotInheritAHandshakesDeadline` forbids.
- Failing what is pending whenever the life that answers started over 3.5 s into the attempt would keep both rules. But every
  send to a peer that starts 4 to 8 s late would then fail, on a sound network, to hurry an error on a very rare one.
- The right mend is to hold the old posts out of the stream until a full packet has been echoed, and to fail only them. Messaging
  would have to fail some of a peer's operations and not others, which it cannot yet.
