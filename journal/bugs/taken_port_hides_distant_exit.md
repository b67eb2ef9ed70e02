# A minority on another machine is written off if a dead rank's port has a new owner

**Open.** A job had three ranks on each of two machines. Those of the first were killed, and another program bound their ports before the launcher had looked at them.
The others got `written_off`: "most of the job has exited". It showed with three and with six ranks on each machine, but not with one or two. No wrong answer follows, and a majority is not affected.

**Found by** the author of the fix for [taken_port_hides_exit](taken_port_hides_exit.md), from reading. [A reviewer](review-lives-last.md) reproduced it.

**Cause.** A minority needs the last words of every absent rank. Other machines watch only two of a machine's members, and ask the ports of the rest once those have gone. Nobody can answer at a port that has another owner,
and the witness's own two notices go only to the dead monitor's latest peers. If the minority's leader is not among those, or both notices are lost, the words never reach it.

By chance it takes a socket that is given that very port before a witness looks: at once under `sennit run` unless that waits for a core, and within 200 ms otherwise.

**Weighed, and not built.**

| idea | why not |
|---|---|
| The witness tells the peers of all the machine's endpoints. | A notice is dropped where there is no session with the address, so those would have to be kept for later. The leader still need not be among them. |
| The witness answers for all of its machine's dead at any port that it holds. | That is a new query on the wire, and fails if all their ports are taken. |

A mistake in either would let two halves of a job go on, whereas giving up is safe.

**Test.** `tests/bugs/taken_port_hides_distant_exit`, an expected failure.
