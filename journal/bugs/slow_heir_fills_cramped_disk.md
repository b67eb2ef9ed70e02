# A slow heir makes a leaver fill a cramped disk too

**Found by** an independent test of 7244f609, made by a model. The heir with room took 2 s for one sync. The cramped heir got the files as well, and its team's next `flush` failed for lack of room. Nothing was lost.

**Cause.** `Bequests::pass_on` asks the next heir once no transfer has answered for the membership's patience. While no heir has the version, that includes [the cramped ones](bequest_fills_disks_that_stay.md).

**Why it stays.** One more condition would hold the cramped heir back until the other has been silent for a peer timeout. That was considered, and not built. If the other has really stalled, the only copy would then stay 8 s longer on a machine that is about to go. That risks a confirmed version to spare a write, which loses none. A better fix would take the files back from the cramped heir once another has them, and needs a new question between the monitors.

**Test.** The scenario of this name, which is expected to fail.
