# A message that was put back went to the later of two receives

**Found by** `FUZZ_RUNS=8000 test_messaging --gtest_filter='PutBackFuzz*'`, at seed 7190. The tests run only 3,000 seeds. 1cea7075 fails the same test at seed 6304, which was not traced.

**How it showed.** A peek was shown a younger message of its sender than one that had been put back. That breaks P2. It needs a sender that is told to hold its messages, a message that was put back, and several pending receives or peeks with different masks.

**Cause.** Before a round of match requests, an offer goes to the earliest receive that matches it. That receive first takes any older message that was put back, even if an earlier receive matches that one too.

**Fix.** Such an offer waits until the earlier receive has been asked about.

**Test.** `PutBack.AnOfferDrawsNoMessageAwayFromAnEarlierReceive`, in which two receives got each other's messages. The fuzz passes 100,000 seeds.
