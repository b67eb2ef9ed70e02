# A dead rank is reported as `peer_refused`

**Found by** an independent test of a86206d6, made by a model. One of the library's own endpoints had drawn the dead rank's port.

**Cause.** By reading, such an endpoint lets a hello of epoch 0 through, which fails under its key and draws a rejection.

**State.** It is open, and the scenario of this name is an expected failure. Silence in place of that rejection would end it, but version 0.3 would then not be told of its `version_mismatch`, as the guide promises. A hello does not show its version.
