# A training job once did not recover from a kill

**Found by** `random_kills_leave_every_bit`, which failed once in CI on 6f77e8bc, with PyTorch 1.13 and `SEED=3412813823`. The bug is open, and is not traced.

**How it showed.** Ranks 2 and 0 had just been replaced together, and all three had committed. Rank 0 was killed again, and was restarted. Both survivors suspected it at once, with `peer_exited`.
Rank 1 then said after 5, 10, 20 and 40 s that it waited "for rank 0 to be replaced, or for a survivor to call `recover`". The new rank 0 printed nothing, and the test gave up after 60 s.

**What is not known.** Only the lowest survivor reports, so rank 2 may never have called `recover`, or the new rank 0 may never have joined. No stacks were taken.

**What was tried.** The first seven kills of that seed were repeated over 36 times, with stacks to be taken at a hang. None hung.
A reused port was suspected, so eight jobs ran for some minutes with only 80 ports. One used them all up after 28 kills, since the launcher stands in at dead ranks' ports, and said so. None hung.

**Test.** The scenario above is right, and stays as it is. It has 100 kills, and had passed in every earlier run whose log was kept.
