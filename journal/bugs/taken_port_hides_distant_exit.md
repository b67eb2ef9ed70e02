# A minority on another machine was written off if a dead rank's port had a new owner

**How it showed.** A job had three ranks on each of two machines. Those of the first were killed, and another program bound their ports before the launcher had looked at them.
The others got `written_off`: "most of the job has exited". It showed with three and with six ranks on each machine, but not with one or two. No wrong answer followed, and a majority was not affected.

**Found by** the author of the fix for [taken_port_hides_exit](taken_port_hides_exit.md), from reading. [A reviewer](review-lives-last.md) reproduced it.

**Cause.** A minority needs the last words of every absent rank. Other machines watch only two of a machine's members, and ask the ports of the rest once those have gone. Nobody can answer at a port that has another owner,
and the witness's own two notices went only to the dead monitor's latest peers.

**Fix.** The witness sends them to the latest peers of all the machine's endpoints that have last words. An endpoint keeps the words of a notice for any address of its job. They end no session.
If a member cannot be reached, the monitor takes the words that were left at its address, but only if they name that very member.

That cannot let two halves go on. A notice is signed only once the words are final, and they are masked with a hash of the member's incarnation, so an old or repeated notice passes for nobody else.

**Test.** The scenario `taken_port_hides_distant_exit`.

**Cost.** More notices when a port is taken, and an entry for each exit that an endpoint hears of. Such a recovery waits for one peer timeout.

**Limit.** [The notices may not arrive.](taken_port_notices_are_lost.md)
