# A replaced life still delivered, since the process had forgotten that it knew it

**How it showed.** The program said that a peer had restarted elsewhere. The old life still ran, and its messages were delivered, in three cases.

| the life was known | cause | fix |
|---|---|---|
| only at the address from which `replace` had moved the peer | `replace` forgot whom the number meant. | The number keeps that until somebody is named or met at the new address. It does not count if it is another peer's by then. |
| only to a closed endpoint of another address vector | Only open endpoints were asked. | An endpoint that closes leaves whom it has met with the process. |
| only to another domain, as the second life at the address | Other domains were asked only if nobody was meant. | They are always asked. |

**Found by** [a reviewer](review-lives.md), the author of [an earlier fix](life_met_elsewhere_is_not_refused.md), and the author of this one, in that order.

**Tests.** `Replaced.OneThatWasKnownOnlyBeforeItMoved*`, `Replaced.OneThatOnlyADomainWhichHasGone*` and `Replaced.ASecondLifeThatOnlyAnotherDomain*`. `Replaced.OneWhoseNumberWentToAnotherPeer*` shows that nobody else is refused.
The model in `tests/faults/lives_test.cpp` no longer excuses the third case.

**Cost.** The process keeps about 80 bytes for good for each incarnation and address that a closed endpoint has met. `restarted` always takes the lock of each domain in turn.
An earlier holder of the address, which no address vector names and which has taken its incarnation elsewhere, can be taken for a life of the peer's.
