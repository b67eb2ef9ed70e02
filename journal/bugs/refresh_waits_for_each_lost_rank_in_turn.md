# `refresh` waited a peer timeout for each silent restarted rank

**Found by** an independent test of a86206d6, made by a model. With four ranks on a machine that was cut off after its restart, it took 34 s.

**Cause.** Each call of `restarted` waited for its own answer.

**Fix.** [The answer's restarts are taken in together](refresh_fails_for_ever_after_ports_move.md), with one wait for all.

**Test.** The scenario of this name.

**Limit.** That one wait, of up to 8.5 s, does not call `on_wait`.
