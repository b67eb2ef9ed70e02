# A dead rank is reported as `peer_refused`

**Found by** an independent test of a86206d6, made by a model. One of the library's own endpoints had drawn the dead rank's port.

**Cause.** By reading, such an endpoint lets a hello of epoch 0 through, which fails under its key and draws a rejection.

**State.** It is open. No fix was tried, and it has no test yet.
