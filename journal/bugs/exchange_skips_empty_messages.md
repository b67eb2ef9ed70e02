# `exchange` put a message into the wrong receive if another was empty

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** Empty messages were dropped before the ranks compared their lists of sizes.

**Fix.** Every listed message counts in the comparison. Empty ones are still not sent.

**Test.** The scenario `exchange_skips_empty_messages`.

**Cost.** An empty message now needs its receive, as the header says.
