# A full disk was left with no mark, so a lost folder gave "nothing saved"

**Found by** a model's runs of `sennit sim power-cuts` on new seeds, in 1 of 20,000. A commit renamed its folder, and found no room for its mark. The next write removed the version before, with its mark, and failed too. When the one remaining folder was lost, a job found nothing saved, and got no `data_lost`.

**Fix.** An older mark stays until the latest version has its own. Older parts are still removed, to make room.

**Test.** The seed 731009967 in `PowerCuts.SeedsThatOnceFailedPass`.
