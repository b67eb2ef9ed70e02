# A recorded first packet of a dead process was applied at any later time

**How it showed.** With encryption, somebody on the path dropped and recorded a writer's introduction. The next life wrote another value. A replay 15 s later undid that write.

**Cause.** An introduction echoes no timestamp, so its age was unknown, and it was taken all the same.

**Fix.** It now says for how long its sender has known the receiver's incarnation. The receiver has had that incarnation for at least as long, so this bounds the age from above with no agreement between clocks. One that may be older
than the peer timeout gets the ordinary challenge. The time of day was rejected for this: a sender whose clock is an hour ahead would make packets that are good for an hour.

**Tests.** `OldPackets.*Introduction*` in `tests/reliable/old_packets_test.cpp`, and the scenario `held_introduction_overwrites`.

**Cost.** The bound is loose by the time between the receiver's opening and the sender's last `insert` with an incarnation, and by a thousandth of the receiver's age. Where that comes to 8.5 s, first contact takes one round trip more, as it does without introductions: after a slow
join, after most recoveries, and after about two hours. Nothing fails. A sender that can see this from its own age makes no introduction.
One that is turned down now repeats its packet at once, where it used to probe first.
