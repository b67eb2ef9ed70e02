# What happened

When every member of a surviving job had died, processes that had come to replace them waited for `join`'s timeout: all restarts under a launcher that lived on, or one replacement whose last member died.
A rank of a retry of the whole job, which had met the old members while they were dying, never turned to the new server, so the new job never started.

**Cause.** A candidate asked its introducers for ever.

**Fix.** If all of them have exited, by the evidence that a minority goes by, and it is referred to no others for a peer timeout, it gives the job up. A restart fails with `written_off`, and a first start begins anew.
A server refers to the founders of a job that has died before it could announce itself. Silence is no proof, so a replacement still outwaits a partition.

**Tests.** `DeathOfEveryRank.*`, `RegistryTest.RefersToTheFounders*`, `Membership.AReplacementTakesNeither*`. A first attempt counted only a witness's proof. Where all ranks of a machine had died there was none,
and 11 of 30 retries of a job on three machines hung; now none of 24 does.

**Cost.** A referral names only some of the members of a large job. A replacement fails if all of those have exited while it is cut off from the rest, or if a firewall rejects its packets for two peer timeouts. No scenario shows the first case, which needs a job with more members than the 32 of a referral, all of those gone, and a cut from the rest.
For a job whose server has gone too, see [restart_outwaits_its_server](restart_outwaits_its_server.md).
