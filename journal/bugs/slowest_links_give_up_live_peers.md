# The slowest links and machines still give live peers up

**Open.** What is left of [slow_link_gives_up_live_peers](slow_link_gives_up_live_peers.md) and [outage_fails_very_slow_root](outage_fails_very_slow_root.md). Two processes that exchange 200 KiB fail at 96 kbit/s.
A cut of 4.9 s fails most of 100 senders that wait for a machine which takes 1,400 µs for a packet, and 200 senders fail at 1,000 µs. Version 0.3 fails in all three cases too, though fewer senders do.

**Found by** the author of those fixes.

**Cause.** The first grant of 64 KiB takes 5.5 s at 96 kbit/s, and answers queue behind it. It is made before any round trip has been measured. The slow machine has not been traced packet by packet; the keepalives of 100 senders alone take about half of what it carries.

**Attempts.** The table of the first page has them. A first window of 16 KiB helps, and slows a first exchange on fast links by 16 to 26%.

**Test.** The scenario `slowest_links_give_up_live_peers`, an expected failure.
