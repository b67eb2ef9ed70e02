# A restarted rank's flow took a dead rank's port, and a job on two machines never recovered

**How it showed.** The 128 ranks of the first of two machines were killed under `sennit run --restart 1`. In about one job of five the others waited for ever for "proof of the exits".
**Found by** the check of [many_exits_overflow_witness](many_exits_overflow_witness.md), which failed now and then, with any limit on open files.

**Cause.** In each such job a restarted rank held the port of a dead rank's monitor. A new endpoint passes over a port with last words, but the sockets of further flows did not. They came before the witness had swept,
and dropped every question about that exit.

**Fix.** Endpoints draw even ports and flows odd ones, for as long as 32 draws give one. Of 68 such jobs, all recovered. Another program's socket [can still have this effect](taken_port_notices_are_lost.md).

**An attempt that failed.** The launcher waited for a sweep before each restart. One job of 34 still hung, since ranks go on dying while others start.

**Test.** `UdpSocket.AFlowNeverDrawsThePortOfAnEndpointThatHasGone`, which the scenario `flow_takes_dead_monitors_port` runs.

**Cost.** A port takes two draws on average, in place of one.
