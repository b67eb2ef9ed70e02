# Ranks on different adapters counted as different machines

**Found by** an independent test of c69290e7, made by a model. One machine failed, and `restore` gave `data_lost`.

**Cause:** Placement knew a machine by an IP address.

**Fix:** It uses a hash of the kernel's boot and the network namespace.

**Test:** the scenario `adapters_count_as_machines`.

**Cost:** Tables have four more bytes for each machine.
