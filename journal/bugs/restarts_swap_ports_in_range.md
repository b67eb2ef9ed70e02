# Restarted ranks got each other's messages

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** The ranks of a machine restarted together in a range of 100 ports. Sends reached the wrong rank, and restarts were refused.

**Cause.** Whoever answered at a rank's old address passed for that rank.

**Fix.** Handshakes carry a signed seat, which stands for the job, the rank and the endpoint's purpose. At a rank's address, only the named incarnation or a holder of that rank's seat opens a session. See [seats](../seats.md). A restart is refused only if the last holder's own incarnation answers.

**Test.** The scenario of this name.

**Cost.** The wire version is 6. An operation that finds a stranger fails only at the peer timeout.
