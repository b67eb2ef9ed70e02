# `sennit doctor` passed settings under which no job starts

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** It opened one bare UDP socket. The providers, further interfaces and the trace are checked only by an endpoint.

**Fix.** It also joins a job of one rank with the settings, so no check is written twice.

**Test.** The scenario `doctor_passes_bad_settings`.

**Cost.** With `SENNIT_TRACE` it adds its idle endpoints to that file. A fixed port that a running job holds is now a problem.
