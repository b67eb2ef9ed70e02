# A replaced second life got back in when its address was listed again

**How it showed.** A peer restarted at its address, and the program said so. That life then fell silent, a third started elsewhere, and the program said so again. When it later inserted the old address, the second life, which still ran,
delivered messages. So did a second life for whose address the program had named a different incarnation.

**Cause.** [The fix for newcomers](restarted_bans_newcomer.md) took everybody at an address that had ever changed hands for a possible stranger, and took all of them back at any listing.

**Fix.** The first incarnation that is met after `restarted` is the peer, as the first after `insert` is, and is refused for good. An `insert` that names an incarnation takes back only that one.

**Tests.** `Replaced.ASecondLife*`.

**Cost.** About 50 bytes for each peer that was said to have restarted.
