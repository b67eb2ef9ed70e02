# A call waits for ever in an aborted group, if over 64 groups failed twice before this rank made them

**How it showed.** In each of 100 groups rank 0 starts a sum, and then a call with a wrong root. Later it aborts them all. Rank 1 then makes the groups and starts the sums. 37 never end (937 of 1,000), every time.
With 40 groups, or before that fix, all fail at once.

**Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** Since [early_notice_fails_earlier_calls](early_notice_fails_earlier_calls.md), the number of the call that failed counts for a group that is not yet made. A second failure of a group that had left the list of the latest 64
was taken for news, and then the first one's later number was kept. The rank waited in call 0, whose messages it had refused.

**Fix.** A notice for an unknown group starts from all that has been heard of it, and keeps the lower number. It costs nothing.

**Test.** The scenario `evicted_notice_hangs_late_maker`.
