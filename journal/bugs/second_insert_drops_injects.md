# What happened

A libfabric client inserted a peer's name a second time, after that peer had closed. The injects that it had adopted from it were gone.

**Cause.** Every second insertion was taken for the program's word that the peer had restarted.

**Fix.** If the name holds the same incarnation as before, the plug-in calls `AddressVector::may_have_restarted`, which finds out who is there and keeps adopted messages.

**Test.** `Incarnations.InsertingTheNameOfAClosedSenderAgainKeepsItsInjects`; `Adoption.ARestartThatIsOnlySuspectedKeepsThemThoughItsPingFails`.

**Cost.** One more call in the interface. A name with a fixed port holds no incarnation, so inserting it again still says that the peer has restarted.
