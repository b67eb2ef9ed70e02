# A job that explains itself

**The problem.** The night's ordinary step took 0.15 s on 4 machines and 0.6 to 1.0 s on 250, while the ranks used a ninth of the
processors. Counters could not say why. They sum over 17 million packets, and a lock-step job is held up by one of them.

**Options.**

| | |
|---|---|
| Each rank sums its own waits by cause | Nearly all of every rank's time is "waiting for a peer", which is true and says nothing. Not built. |
| Each message carries the waits of the path that led to it (Hollingsworth's online critical path) | It changes the wire, and every job pays. Not built. |
| Find the critical path afterwards, in the trace that existed already | Chosen. The library gained two events: a grant, and a packet that was read late. |

P1 makes the traces easy to join. A send ends after its receive, so each message bounds the offset between two clocks from both sides,
and P2 pairs sends with receives without any identifier. Tracing cost nothing that could be measured: 15.5 s against 15.6 for 12 steps of
2,000 ranks on 250 machines, one run each. The 2,000 traces take 10 s to read and explain.

## What it showed

This was 029b97a with the two events, on 250 virtual machines of one core.

**The ordinary step of 2,000 ranks took 0.98 s, and 0.6 s of that was one packet.** In four of the five slowest ordinary steps, the path
went through a read from a new peer. The session opened after about 150 ms, and 0.6 s later, on a keepalive, the 33 bytes of the request were retransmitted. The whole run
had dropped only 147 packets as belonging to no session, among 228,000 handshakes. But a step has 19,000 first contacts, and waits for the worst.

**The gather took 4.9 s.** Rank 0's socket had overflowed 4,000 times, and the last sender then spent 1.2 s in its handshake and 3 s with no
event at all, while rank 0's machine was idle for a quarter of the run.

**With 32 ranks on each machine the night failed, three times of three,** once without tracing. The rank that was given up first was alive. It
was a popular one, got its core about twice a second, and read packets that were 2 to 3 s old, more of them each second, as its peers probed it.

**Wrong guesses.** I had expected the ordinary step to be spent waiting for cores; that was a tenth of the path. I then put the failures
down to `sched_yield`, which this kernel charges a whole slice for. On 8 machines, never yielding, longer and shorter slices, and `SCHED_BATCH` all
left the step of 32 ranks within its noise (5.6 to 9.7 s for 7 steps), and `SCHED_BATCH` changed nothing on 250 either (15.2 s).
