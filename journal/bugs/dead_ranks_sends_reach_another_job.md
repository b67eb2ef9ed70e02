# Sends to a dead rank succeeded in another job

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** Two jobs had one key and one range of ports. The second drew the ports of the first's dead ranks, and received their messages.

**Cause.** Any holder of the key at a listed address counted as that rank's restart.

**Fix.** Handshakes carry a signed seat, which stands for the job, the rank and the endpoint's purpose. At a rank's address, only the named incarnation or a holder of that rank's seat opens a session. See [seats](../seats.md).

**Test.** The scenario of this name.

**Cost.** The wire version is 6. An operation that finds a stranger fails only at the peer timeout.
