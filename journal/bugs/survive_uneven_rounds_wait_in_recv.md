# A `recv` waited for a rank that was waiting to commit

Found by a model that wrote loops with uneven commits. Only the group's timeout of half an hour ended it.

**Cause.** The vote before a commit looked only for ranks that had gone on to a collective.

**Fix.** A rank that waits in a vote shows its number, and how many messages it has sent to each member. A blocked `recv` reads that twice a second, and fails if the vote is its own next one and no message is outstanding.

**Test.** The scenario of this name.
