# Over `tcp`, idle connections without the key used up a rank's descriptors

**Found by** an independent test of c69290e7, made by a model. With 260 idle connections to each of its four ports, a rank could not open files.

**Cause.** Each endpoint had its own quarter of the process's descriptors, and strangers could fill it.

**Fix.** The quarter belongs to the process, so peers with the key cannot use the descriptors up either. An endpoint keeps at most 16 connections that have not shown the key. `TCP_DEFER_ACCEPT` leaves a caller with the kernel until its first bytes have come, so that a crowd of real peers is not pushed out of those 16. A time limit was not taken, since a stranger just calls again.

**Test.** The scenario `idle_connections_use_up_descriptors`.
