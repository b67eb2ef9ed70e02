# Without an address table, a dead first adapter still parts strangers whose machines are not numbered alike

**Open.** What is left of [first_adapter_dead_without_table](first_adapter_dead_without_table.md). One machine has 10.201.0.1 and 10.202.0.1, and the other 10.201.0.2 and 10.202.7.77. With either's first adapter unplugged,
their first exchange fails with `peer_unreachable` after 8.5 s. Nothing is lost or wrong.

**Cause.** Neither side has been told the other's second address, and the guess is wrong.

**Tried.** The guess mends the regular case in 0.1 to 0.4 s, and cannot mend this one. A relay that forwards to the other adapter [was built before, and withdrawn](../paths.md#not-done).

**A prototype that works, and was not kept.** Linux answers ARP for any of its addresses on any adapter. So a trial for the peer's *first* address reaches it over the second rail, if it is forced out of our second adapter.
With `IP_UNICAST_IF` on each adapter's socket, and such trials in the search, the test passes. In a trial with plain sockets it worked whichever side's first adapter is unplugged, and not at all under `arp_ignore=1`, which machines with several rails often set.
But the option overrides the routing table for all of a socket's packets, and so would break an adapter whose packets are meant to leave by another. To force only these paths, a `Burst` would have to say so, which changes the public interface of providers.

**Not built.** A program that gives a host and a port has nothing more to give, and a `sockaddr_in` has no room left. A broadcast could find the peer. It would not cross a router, and whenever a hub
paused, each of a thousand machines would receive the trials of all the others. Replacements could be told by the membership's view, which has no place for adapters yet.

**Test.** The scenario `first_adapter_dead_on_irregular_rails`, an expected failure.
