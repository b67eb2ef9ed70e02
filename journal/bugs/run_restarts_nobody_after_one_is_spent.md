# Once a rank had used up its restarts, `sennit run` restarted no other

**Found by** an independent test of a86206d6, made by a model. A job with spares dwindled from four ranks to one.

**Cause.** The launcher took a rank's final failure for the beginning of the job's end. An elastic job goes on.

**Fix.** In such a job, each rank has its own restarts whatever has become of the others.

**Test.** The scenario of this name.
