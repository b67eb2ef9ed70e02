# Another user's flows kept a job's root from its port

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** With a range of ports, 16 of 36 jobs under `srun` failed beside another user's large transfers.

**Cause.** Flows gave way through `SO_REUSEPORT`, which works only within one user.

**Fix.** Within a range, flows also set `SO_REUSEADDR`, and an endpoint that needs an odd port of the range binds with it. Flows take in no packets, so they lose nothing.

**Test.** The scenario of this name.

**What remains.** The root still has only one possible port, which another root may have.
