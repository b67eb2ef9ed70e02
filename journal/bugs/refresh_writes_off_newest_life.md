# `refresh` wrote off a live rank that nobody had replaced

**Found by** an independent test of a86206d6, made by a model, in a range of ports.

**Cause.** `restarted` refuses every unnamed incarnation that was met at the old address. That port had become the control port of a rank which rejoined after the server's answer.

**Fix.** A job refuses only the lives that its server lists as replaced. That list is complete, so it has no need to guess.

**Test.** The scenario of this name.
