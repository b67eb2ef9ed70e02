# A message that was put back went to the later of two receives

**Found by** `FUZZ_RUNS=8000 test_messaging --gtest_filter='PutBackFuzz*'`, at seed 7190. The tests run only 3,000 seeds. 1cea7075 fails the same test at seed 6304, which was not traced.

**How it showed.** A peek was shown a younger message of its sender than one that had been put back. That breaks P2. It needs a sender that is told to hold its messages, a message that was put back, and several pending receives or peeks with different masks.

**Cause.** Before a round of match requests, an offer goes to the earliest receive that matches it. That receive first takes any older message that was put back, even if an earlier receive matches that one too.

**Fix.** It is open. [put-back-order.patch](../patches/put-back-order.patch), on 0ec8b0b1, leaves such an offer until the earlier receive has been asked about.

**Test.** The patch adds that seed as a test. With it, 100,000 seeds of the fuzz pass, and so do the tests of `messaging` and `conformance`, without those of 4 GiB, and 2,000 fresh fault runs.
