# A write for an incarnation that was never met landed in its successor

**How it showed.** A client inserted the name of an endpoint, which restarted at the same port before the two had spoken, and chose its old key again. The client's write succeeded in the new memory.
It also did if the client had met the old one, and the new one spoke first. Both were left by [chosen_key_reaches_new_incarnation](chosen_key_reaches_new_incarnation.md).

**Cause.** The incarnation in a name was looked at only by an introduction, which shared memory, a late insert and a peer that speaks first all do without. A libfabric name at a fixed port, or in IPv6, held none.
And only accesses that were already waiting when a session opened were failed.

**Fix.** The first session after an incarnation was named is compared with it, on every route, and so is one that is open at the time. A difference counts as a restart: waiting accesses fail with `peer_restarted`,
and there is an event. For a caller that reads no events, a restart that has failed nothing is remembered, and refuses the next access. The plug-in puts the incarnation into every name
of an endpoint that can expose memory under keys that its client chooses.

**An address alone.** A client that has only a host and a port, and has never met anybody there, makes the same calls whether it got the key from an earlier life or from the present one. So [the calls now differ](../chosen-keys.md):
the write fails with `ambiguous_restart` unless the client has inserted an identity, or said `@first`. That rule has replaced most of the fix above. Its tests are the scenario of this name and `ChosenKey.*`.

**Tests.** `Incarnations.AWriteForAnIncarnationThatWasNeverMet*`, `Incarnations.*SuccessorThatHasSpokenFirst` and `Replaced.*OneThatWasOnlyNamed*`.

**Cost.** One failed access for a client that learnt the new key without inserting the new name, [unless Sennit drew that key](drawn_key_is_refused_after_restart.md). Such an endpoint's name at a fixed port no longer reads back byte for byte,
and a send to a name that it had in an earlier life may fail once.
