# With `tcp`, `sennit doctor` passed a blocked port and misnamed a wrong key

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** It examined UDP whatever the provider was, and its TCP connections needed equal keys.

**Fix.** It examines the job's protocol, and tries the other only to explain a silence. Its connections use a fixed key, while the probes prove the real one. Probes also carry the wire version, the protocol and whether their sender encrypts.

**Test.** The scenarios `doctor_passes_broken_tcp_path` and `doctor_passes_unlike_machines`.

**Cost.** It no longer answers an older doctor.
