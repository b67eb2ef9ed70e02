# A write landed in a successor after an inject had failed without a word

**How it showed.** A peer closed, and a libfabric client then called `fi_inject` for it. The peer came back and chose its old key again. The client's next write succeeded in the new life's memory, although it had seen no failure at all.
Without the inject, that write failed. An endpoint that `reads_no_events` did the same after any failed `inject`.

**Found by** [a reviewer](review-lives-last.md) of [unread_failure_counts_as_told](unread_failure_counts_as_told.md). It is older than that fix.

**Cause.** Any request that was pending at the end of a session counted as telling the caller of that end. But a failed `inject` reaches no queue, the plug-in drops the failure of an inject whose receiver has closed, and the library's own ping has no completion.

**Fix.** Only a request whose failure is sure to be reported counts. Otherwise it is as if nothing had been pending, and the first access to a successor fails.

**Tests.** `UnreadFailure.OneThatReachesNoQueueTellsOfNothing` and `Incarnations.AnInjectThatFailsWithoutAnEntry*`.

**Cost.** One failed access to a successor, for a caller that knew of the end only from `flush`, or from a quiet or buffered send that failed with `peer_closed`. `restarted`, or inserting the new name, avoids it.
