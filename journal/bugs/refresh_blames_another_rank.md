# `refresh` fails an operation in the name of another rank

**Found by** an independent test of 2399fb2c, made by a model. In such jobs a86206d6 [threw for good](refresh_fails_for_ever_after_ports_move.md).

**How it showed.** A machine restarted twice in a range of ports, and one rank took the port that was still listed for another. What was pending with that other failed with `peer_restarted`, but named the first. That happened in 3 of 4 jobs.

**Cause.** The session at the old address was only marked as aborted when its rank stepped aside. Its operations failed at the next turn of the transport, and a failure names whoever is listed at its address by then.

**Fix.** `ranks_restarted` ends the sessions of all ranks that move, and runs the transports, before it moves any number. Failing them just after the step aside, as an independent study of 9eaccee6 (made by a model) proposed, would have named no rank at all.

**Test.** `Replacements.AFailureNamesItsOwnRankThoughAnotherTakesItsAddress`.

**Limit.** A failure whose buffer a device still holds is reported when the device lets go, under the number that its address has then.
