# The first rank to get an error kept it from the others

**Found by** an independent test of c69290e7, made by a model. Several of twelve ranks got `PeerFailed` in place of `data_lost` or `invalid_argument`, and then waited in `recover`.

**Cause.** The leaver's monitor closed at once. The revocation overtook the call's last messages and notices, which pass through other ranks.

**Fix.** `Survival::abandon` fails the rank's groups from their next call on, and keeps its monitor until all ranks have left, one has revoked, or half the peer timeout has passed. Python's `close` does the same.

**Test.** The scenario `first_to_throw_hides_error`.

**Cost.** Ranks that wait for nobody in particular, or in `finish`, learn of a lone exception up to 4.25 s later.
