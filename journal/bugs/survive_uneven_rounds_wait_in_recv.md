# A `recv` waited for a rank that was waiting to commit

Found by a model that wrote loops with uneven commits. Only the group's timeout of half an hour ended it.

**Cause.** The vote before a commit looked only for ranks that had gone on to a collective.

**Fix.** A rank that waits in a vote shows its number, and how many messages it has sent to each member. A blocked `recv` reads that twice a second, and fails if the vote is its own next one and no message is outstanding.

**What cannot be fixed.** A rank does not show its vote while another of its threads lives that has used the group's messages. A thread that is idle for good and one that will send in a minute look the same until then, and failing the second would end a correct job. So the group's timeout ends that wait.

**Test.** The scenario of this name, and the expected failure `survive_recv_waits_for_senders_thread`.
