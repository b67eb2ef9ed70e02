# Suspicions about counters and the plug-in

| suspicion | trial | outcome |
|---|---|---|
| A buffered send's later failure is not counted. | `Incarnations.ABufferedSendThatFailsLaterIsCountedAsAnError` | True, and fixed: the plug-in counts it in its send counter, by `Endpoint::count_late_failures`. An operation's own counter may be gone by then, so it counts the send once. |
| `Counter::value` swallows the wake-up for an error. | `Counters.TrywaitRefusesOnceForEachChangeThatTheClientHasNotRead` | True, and [fixed](counter_trywait_sleeps_through.md). |
| A key that a client chose is valid again after a restart. | `Incarnations.AWriteForAnOldIncarnationDoesNotLandInANewOneThatChoseTheSameKey` | True, and [fixed](chosen_key_reaches_new_incarnation.md). |
