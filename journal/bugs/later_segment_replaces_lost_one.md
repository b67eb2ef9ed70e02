# A collective's later segment could take the place of a lost one

A model that tested 5f690077 gave it as a lead. In the simulator, with one buffered send made to vanish, a `reduce_scatter` succeeded with a wrong block on some rank in 12 of 20 seeds. It has not been seen between real processes.

**Cause.** Segments that are 32 apart share a lane, and so a tag. A buffered send succeeds at once, so the lane's next segment could be posted before the loss of the first was read. It then went in a new session, and matched the first one's receive.
The rank that got it could never finish, but the ranks that it passed the segment on to could.

**Fix.** Only a lane's last segment may be buffered. Earlier ones are known to be delivered before the next is sent. A number in the tag would have had room for only seven rounds.

**Test.** `CollectivesUnderFaults.NoLaterSegmentTakesThePlaceOfABufferedOneThatWasLost`.

**Cost.** Not measured. A call of over 32 segments now spends its 512 KiB of copies on its last segments, and not on its first.
