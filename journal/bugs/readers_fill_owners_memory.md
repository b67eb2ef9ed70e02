# A region's owner took 7 MiB for each reader

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** The owner of 16 MiB grew by 1.4 GiB for 200 readers.

**Cause.** Replies to reads, and packed parts of strided arrays, are copied until they are acknowledged. Only the number of those copies had a cap.

**Fix.** `SentRecords` caps their bytes at 32 MiB. The second half is only for peers that hold no copy, 16 KiB each. Beyond it each may still have 1 KiB, so that silent readers stop nobody.

**Test.** The scenario of this name.

**Failed attempt.** With the dynamic thresholds of `FairBudget`, the owner grew by 91 MiB for 800 readers, and one run took 52 s in place of 28 s.

**Cost.** The figures here and in the table are from when a peer got 32 KiB in a round trip, once 16 MiB of copies were in flight. For 800 readers the owner then grew by 58 MiB. But they took 60 s in place of 14 s, in one run of each, as endpoints of one process on three overloaded cores. Letting readers take turns with larger pieces was not tried.

**It is no stall.** These are single runs on three shared cores, without encryption. The scenario now has 800 readers.

| | c69290e7 | with the cap |
|---|---|---|
| 800 readers fetch 16 MiB three times | 33 s | stopped after 50 s |
| The owner grows by | 272 and 551 MiB | 58 and 61 MiB |
| Four live reads of 2 MiB, just after the 800 were paused | 1,528, 1, 1 and 1 ms | 6, 3, 3 and 3 ms |

A tester once saw 300 ms for such a read. That would fit paused readers who hold the whole cap, and leave the others 1 KiB for each round trip until they time out.

**The cap counted too little.** On overloaded cores the scenario once saw 67 MiB, against its limit of 64. A copy of 32 KiB, with its packets' headers, is just large enough to take a whole block of 64 KiB. Copies of 16 KiB take only their size. With those the owner grew by 52 and 50 MiB, and the scenario took as long as before, about 110 s.
