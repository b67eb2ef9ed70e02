# Another user read what was sent to a dead rank's port

**Found by** an independent test of c69290e7, made by a model. After a machine's processes were killed, another user bound a rank's port and read 13 messages in 4 s (K25; K24 and K30 have the same cause).

**Cause.** Payloads travelled in the clear by default, and peers send until the peer timeout.

**Fix.** Nothing of a job's data leaves a process readable without the key, unless the user says so. Encryption is the default, and surveys are encrypted in either mode. [The decision](../encryption-by-default.md) has the options and the cost.

**Test.** The scenario `dead_ranks_port_leaks_payloads`.
