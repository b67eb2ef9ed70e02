# `refresh` fails an operation in the name of another rank

**Found by** an independent test of 2399fb2c, made by a model. The bug is open. In such jobs a86206d6 [threw for good](refresh_fails_for_ever_after_ports_move.md).

**How it showed.** A machine restarted twice in a range of ports, and one rank took the port that was still listed for another. What was pending with that other failed with `peer_restarted`, but named the first. That happened in 3 of 4 jobs.

**Cause,** by reading. What is pending stays with the address when its rank steps aside, and fails when the next rank is listed there.

**Test.** None. The tester's check has not been ported.
