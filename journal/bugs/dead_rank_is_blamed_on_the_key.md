# A dead rank is reported as `peer_refused`

**Found by** an independent test of a86206d6, made by a model. One of the library's own endpoints had drawn the dead rank's port.

**Cause.** By reading, such an endpoint lets a hello of epoch 0 through, which fails under its key and draws a rejection.

**Fix.** That rejection exists only to tell release 0.3, which joins in epoch 0, of its `version_mismatch`. It now names wire version 16, which no release has. Older releases report a mismatch, and this one ignores it, so the dead rank's port is as silent as any other holder would leave it.

**Rejected.** An independent study of 9eaccee6, made by a model, proposed plain silence. Release 0.3 would then have waited for its whole timeout, against what the guide promises.

**Tests.** The scenario of this name, and `join_hides_version_mismatch` for 0.3.
