# Spares that were already lost were admitted, and took the job's quorum

**Found by** an independent test of c69290e7, made by a model. Three healthy members admitted five spares that had been cut off, and then waited as a minority.

**Cause.** A spare's one report stood until it was found silent.

**Fix.** Before an admission that leaves the members no quorum of their own, the leader floods a roll call. Only the spares that answer it are admitted. Forgetting overdue spares was rejected, since it leaves a window of over a second.

**Test.** The scenario `dead_spares_outvote_the_job`.

**Cost.** Such an admission takes one more round, and up to 2 s if a spare is missing. A majority that is lost just after its answer still stops the job.
