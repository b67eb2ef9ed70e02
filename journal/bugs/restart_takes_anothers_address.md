# What happened

With `SENNIT_PORT` set, rank 1 was restarted on the machine that rank 2 had left, and so got rank 2's address. It received what was sent to rank 2, and the others' `refresh` failed for good with `invalid_argument`.
If rank 2 had not restarted yet, the newcomer's `join` failed too, after it had taken its rank.

**Cause.** Until `refresh` an address stands for the rank that had it, and `refresh` cannot give one address to two ranks.

**Fix.** A restarted rank that cannot have its own address takes a free port that the address table does not list. A job's other endpoints take free ports anyway.

**Test.** The scenario `restart_takes_anothers_address`.

**Cost.** Such a rank's port is not `SENNIT_PORT`.

A restart can also draw a port that another rank had before it moved. That was [fixed later](refresh_fails_for_ever_after_ports_move.md).
