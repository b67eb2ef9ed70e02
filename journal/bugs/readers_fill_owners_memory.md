# A region's owner took 7 MiB for each reader

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** The owner of 16 MiB grew by 1.4 GiB for 200 readers.

**Cause.** Replies to reads, and packed parts of strided arrays, are copied until they are acknowledged. Only the number of those copies had a cap.

**Fix.** `SentRecords` caps their bytes at 32 MiB. The second half is only for peers that hold no copy, 32 KiB each. Beyond it each may still have 1 KiB, so that silent readers stop nobody.

**Test.** The scenario of this name.

**Failed attempt.** With the dynamic thresholds of `FairBudget`, the owner grew by 91 MiB for 800 readers, and one run took 52 s in place of 28 s.

**Cost.** Once 16 MiB of copies are in flight, a peer gets 32 KiB in a round trip. For 800 readers the owner then grew by 58 MiB. But they took 60 s in place of 14 s, in one run of each, as endpoints of one process on three overloaded cores. Letting readers take turns with larger pieces was not tried.
