# An inject that a restart lost was counted in the successor's later event

**Found by** an independent test of c69290e7, made by a model. The restart's event counted no lost inject, and the successor's close counted it.

**Cause.** The event of a restart that was first seen in a handshake did not take the count of lost injects, which stayed for the next event.

**Fix.** The event that loses injects counts them.

**Test.** The scenario `lost_inject_blamed_on_successor`.
