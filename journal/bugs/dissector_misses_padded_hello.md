# Wireshark's dissector did not recognise a conversation that began with a padded hello

**How it showed.** `Dissector.DecodesALossyNightWithAndWithoutOffloads` failed once on a busy machine, with one frame undecoded. That capture was not kept, and 88 further ones were clean.

**Cause,** inferred. Real packets other than a session's were replayed as the first of a conversation, one from each ephemeral port. 227 of 28,232 were refused by the heuristic, all of them padded hellos,
whose flag it took for a foreign packet's. Another 7 went to protocols that have registered those ports. The tables also lacked two kinds of record and two notices of wire version 4.

**Fix.** The heuristic tries the checksum of any packet of a known kind, and the tables are complete. The test has tshark try heuristics before ports; its filters are the same.

**Test.** `Dissector.RecognisesAConversationThatBeginsWithAnyHello`. The old script fails it for a padded hello, an introduction and a dismissal.

**Cost.** More foreign packets have their checksum tried.
