# Push-back that cannot deadlock

**The problem.** A receiver that is out of room for early messages must stop its senders, and the message that it is
waiting for may be behind the ones that it stopped. We knew from libfabric's issue 9046. Whatever gets that message through
must keep two orders: a receive gets the earliest message, and a message gets the earliest receive.

**Options.** Only the last was built. The figures for the others are arithmetic, for 100 senders that hold 32,768 each.

1. *Credits for headers.* A sender without credit is silent, which is the deadlock itself; and a share for each of 8,000
   peers is four headers.
2. *Announce everything again whenever a receive is posted.* Very simple, and plainly ordered. But each unmatched receive
   or peek costs 80 MB of headers, and MPI programs peek in loops.
3. *Leave the receives with the senders*, who match new messages against them. Then a peer can make us keep 32,768 patterns,
   times 8,000 peers, and every wildcard that is matched must be withdrawn from all of them.
4. *Ask once, announce once.* A receive is told to a held sender, which answers and forgets it. A new message is told to the
   receiver, which takes it or forgets it. One number for each sender, the mark, says which receives are known to match
   nothing held. Neither side's state grows with the other's queue. `arbiter.hpp` has the argument.

**What was hard.** A want crosses new messages in flight, so the sender may offer one that the receiver has just taken.
Telling the sender of every forgotten message would settle that, but those notices are the very state that we are refusing
to keep. Instead, any message that goes straight to a receive during a round makes that round's offers void. That cannot go
on for ever, because it uses up a receive from before the mark. (A multi-receive lasts until it is full; an endless stream
of empty messages into one would delay that sender's held messages for as long.)

A multi-receive stays first in line after it is matched, so it fills the rest of its round with copies of its want. A peek
is posted like a receive while it waits, or a refill could carry its message past it.

**Evidence.** `FUZZ_RUNS=100000 build/tests/test_messaging --gtest_filter='MatchingFuzz.*'` at e8e0618: 100,000 seeds each
undisturbed, with sessions cut, and with 5% of allocations failing, against a reference with no budgets; no difference.
It passed at its first run, which was suspicious, so six bugs were planted by hand, one at a time: no void after a bypass,
none after a declined offer, no mark, no copies for a multi-receive, peeks that do not ask, and ties between masks broken
wrongly. Each was caught by seed 2.

Simulated at 4057ce0, with 100 senders on 10 Gbit/s links and default settings:

| `sennit sim flood` | receiver, most | each sender | drained at | failures |
|---|---|---|---|---|
| 10 million of 4 KB | 12.0 MB | 5.7 MB | 8.88 Gbit/s | 0 |
| `--messages 10000 --size 8mb` | 8.5 MB | 0.3 MB | 9.40 Gbit/s | 0 |

**Left.** A header that was kept without its payload is pulled only when it is matched, so a receiver that drains a flood
with one receive at a time pays a round trip for each. Pulling ahead into freed budget would hide that.
