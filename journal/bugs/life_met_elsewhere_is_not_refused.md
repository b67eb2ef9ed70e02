# A replaced life that only a closed endpoint or another domain had met still delivered

**How it showed.** The program said that a peer, which it had not named, had restarted elsewhere. The old life still ran, and its messages were delivered, although the process had met it.

**Cause.** `restarted` asked only the open endpoints of its own domain whom they had met.

**Fix.** The address vector [remembers whom it means](peer_at_reused_address_gets_back_in.md), and outlives its endpoints. If it has met nobody there and was given no name, `restarted` asks every domain of the process.

**Tests.** `Replaced.OneThatOnlyAClosedEndpoint*` and `Replaced.OneThatOnlyAnotherDomain*`.

**Cost.** In that case `restarted` takes the lock of each domain in turn.

A life that only a closed endpoint of another address vector had met was [left for later](forgotten_life_is_not_refused.md).
