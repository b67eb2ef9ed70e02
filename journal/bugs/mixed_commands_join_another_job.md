# What happened

**Open.** Two machines each run `sennit run A; sennit run B` with one root. If A fails on the first machine before it has started, and A's rank on the second arrives more than 6 s later, that rank starts a job with B's.
Ranks that are started by hand can do the same in either direction. And a running job of mixed commands has no name to compare, so if it asks for a restart it takes any command.

**Cause.** A job may consist of different commands. What the server sees is then exactly what it sees of such a job, with a machine that is slow to start.

**Attempts.** What can be known is used: see [next_job_stands_in_for_missing_rank](next_job_stands_in_for_missing_rank.md) and [failed_root_tells_no_latecomer](failed_root_tells_no_latecomer.md).
The rest could only be refused, together with every correct job that passes a machine or a rank its number as an argument, and with every restart whose arguments differ from its predecessor's.
A port for each job avoids it.

**Test.** `tests/bugs/mixed_commands_join_another_job`, an expected failure.
