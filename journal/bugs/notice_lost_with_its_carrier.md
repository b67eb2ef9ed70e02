# What happened

It was suspected, and is true: if a rank's neighbours took its failure notice and never passed it on, ranks that had finished the tree exchange waited for its data for ever.

**Cause.** After the exchange nobody watches a neighbour in the tree, and a notice counted as passed on once it was acknowledged.

**Fix.** A call that waits for data asks one of its senders each second whether the group has failed (`Watchdog::ask_senders`).

**Test.** `ANoticeThatIsLostWithItsCarriersStillEndsEveryCall`.

**Cost.** One message a second from each rank whose call takes longer than that.

**Rejected.** Watching each carrier for good would end sessions in an idle job. A second copy of each notice would hold up the exit of ranks whose neighbours have gone.
