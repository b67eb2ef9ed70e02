# A healthy port lost its lease while the process that it pinged was stopped

**Found by** a sweep of fresh seeds with hubs. Live peers were given up in 7 of 25,000, against none of 10,000 at c69290e7. In seed 1692008758 the only fault was a third process's pause.

**Cause.** An endpoint without a partner pings its latest contact. If that had stopped while the contact's neighbours answered for their machine, [the lease](../port-leases.md) lapsed, and only the stopped process was ever asked to renew it.

**Fix.** While its port counts as blocked, half of such an endpoint's pings go to the process that speaks for the contact's machine, or to any other if that machine is silent. All seven seeds then pass.

**A second cause** showed in seed 1000000534. A first question had waited for its turn, and its repeats too, but that was judged only when the peer's own mark advanced. So a peer that was then paused for 4.8 s was given up after 3.8 s of asking.
It is now judged for as long as the peer's machine is heard.

**A third cause** failed the scenario `no_process_speaks_for_its_machine` over `tcp` in 4 of 7 runs on crowded cores. Fifteen of its sixteen hubs stop or die, so a waiter's partner, its contact and nearly all whom it drew were silent.
Its keepalives to the last hub competed for turns with those to the dead. One port seemed blocked for 20 s, and that hub was given up. A draw now avoids processes whose word has ceased. In four such runs no port then seemed blocked for 4 s.

**Tests.** `Machines.WithoutPartnersAStoppedContactBlocksNoPort`, `Machines.NoPortSeemsBlockedForLongWhereAllButOneOfTheOtherProcessesHaveStopped`, and the scenario `stopped_contact_blocks_port`.
