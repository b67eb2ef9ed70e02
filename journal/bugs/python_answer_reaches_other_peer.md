# An answer to a completion's peer reached another client

Found by a model that tested 5f690077. A server removed a client whose request had landed unread, and gave the number to the next client. That one got the answer.

**Cause.** A result got its peer's number when its operation ended, and kept it however long it lay unread. So it was in queues, requests and events, in the entries that the libfabric plug-in holds back, and in all that Python records.
A Python receive that was withdrawn, and posted again after its peer was removed, listened to the number's next owner.

**Fix.** A result names its peer by the number that stands for it when the result is handed out. The library keeps each result's vector and index beside it (`FreedNumbers`), and Python its address.
The plug-in takes a removed number out of its held entries. `restarted` renames nothing, since the number stays with its peer.

Rewriting the queues at each `remove` was rejected: it costs a walk for each, cannot find requests, and forgets a peer that is inserted again.

**Tests.** `AddressVector.AResultThatIsUnreadDoesNotKeepANumberThatChangesHands`, `Incarnations.AnUnreadEntryDoesNotNameTheNextOwnerOfItsSourcesNumber`, and two in `tests/bindings/python/endpoints.py`.

**Cost.** Eight bytes for each unread completion, and one test of a flag for each poll that finds some.
