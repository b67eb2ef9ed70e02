# The proof of exits ends with the restarted ranks' join, so a cut of over two minutes costs a job of two machines its checkpoint

**How it shows.** A surviving job has two machines of two ranks, under `sennit run --restart 1`, and has saved. The first machine is cut off, and its ranks are killed. Nobody touches its launcher.
The restarted ranks give up joining after `JoinOptions::timeout`, and the launcher exits 6 s later. If the cut heals after 135 s, the second machine's ranks get `written_off`, and the checkpoint is lost.
With a cut of 20 s, or with `--restart 2`, all finish.

**Found by** a reviewer of [the fix for shorter cuts](proof_of_exits_expires.md).

**Cause.** The record of exits lives in the launcher, which ends 6 s after its last rank has failed for good.

**Why it stayed open in 0.4.** The launcher would have to stay for as long as the other machine is silent. But that silence is the same if the other machine is down for good, or its ranks have given up. The launcher would then never end, nor would the script or the batch job that waits for it.
Any limit leaves a cut that is longer, and the user has one already: the record lasts for N times `JoinOptions::timeout` under `--restart N`. Nor may the second machine go on without the record, since the first may have gone on without it.

**Fix.** [The survivors wait, and a later launcher gives the proof from its disk](../proof-on-disk.md). The test is the scenario `proof_ends_with_join_timeout`.
