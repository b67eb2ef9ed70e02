# One peer, two transports

**The problem.** An endpoint has one matching engine above two transports, and each transport opens sessions by itself.
P2 needs a single ordered stream for each peer, so only one session may be visible at a time. Two cases make sessions
meet: a peer restarts with other providers; or, at the start of every job, A finds that B is not yet listening in shared
memory and sends a UDP hello, while B comes up, finds A there, and calls it.

**Options.** They were judged by argument, not by measurement, because the first two are wrong.

1. *The later session replaces the earlier.* Right for a restart. At the start of a job A may see the UDP session open
   first and B the other, both with data in them. One must then fail, and healthy peers get errors.
2. *Shared memory always wins.* The same failure, whenever the UDP session has carried something.
3. *Move a session's stream from one transport to the other.* Correct, but it needs an acknowledged drain, a protocol of
   its own for something that happens in the first millisecond.
4. *Never let the UDP session begin.* When it opens, and before it is asked for a record, each side looks for the other
   in shared memory. An endpoint listens there before it answers its first datagram, so by then both find each other,
   and both refuse. Chosen: it is a dozen lines in `Router::opened`, and the attempt that is dropped has carried nothing.

If sessions meet all the same, the older belongs to a life that has ended, and fails with `peer_restarted`. One more
trap: a call can wait in a listening socket after its maker has died, so a shared-memory session replaces an open UDP
one only if the peer is still found there.

**Is the peer on this machine?** The plan was to compare its IP address with the machine's first. That was dropped: the
list of addresses can change between two endpoints' starts, and option 4 depends on both sides deciding alike. Looking
is a few system calls, once on each attempt and once on each opening.

**What it costs.** One byte for each peer, and one more call for each record.

**Evidence.** `Routes.APeerThatWasNotYetListeningIsMetInSharedMemoryAndNothingFails` runs the race 100 times with a
growing offset. `faults/Over/Restart` restarts a peer from either route to either, with either side speaking first.

**Left open.** If shared memory works in one direction only, as when one side has no descriptors left, operations fail
with that error. They do not fall back to UDP, since the other side would refuse it.
