# Leads below the job layer, and their tests

These were noted by reviewers, could have been lost data or a wrong answer, and had no test.

| lead | verdict | test |
|---|---|---|
| [Two accesses reach a successor while the failure that tells of it is unread](review-successors.md). | Both had been [fixed for queues](unread_failure_counts_as_told.md). A failure that went to a `Request` still counted as read, so with `reads_no_events` a second write landed in the new life. It now counts once the request is waited for or dropped. | `UnreadFailure.*` |
| [A send that waits for its session at `restarted` reaches the new life](review-incarnations.md). | Harmless. It succeeds exactly if the successor has it. | `Replaced.ASendThatWaitsForASession*` |
| [A message that Python handed back may be lost when its sender moves](review-release.md). | It is kept. It belongs to the old address, so a receive from any peer gets it. | `test_a_message_that_was_handed_back_stays_at_its_senders_old_address` |

[The one run of 703](review-gaps.md) in which an unconfirmed send was delivered after an event has no record, and stays unexplained.
