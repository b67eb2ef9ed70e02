# A minority was written off if a dead rank's port had a new owner

**How it showed.** Rank 0 of two was killed. Rank 1 learnt of that at once through shared memory, waited for the peer timeout, and got `written_off`: "most of the job has exited".

**Found by** [a reviewer](review-survivors.md), once, on an overloaded machine whose ports other jobs shared. Another got the same log in every run, by binding the dead rank's ports while its launcher was held up.

**Cause.** A minority needs the last words of every absent rank. A witness gave them only once it had bound the port of that rank's monitor, which proves that they are final. That port is ephemeral, and any socket may be given it
before the witness looks: at once under `sennit run` unless that waits for a core, and within 200 ms otherwise. The port was then merely silent, which counts as having gone on. No wrong answer followed, and a majority was not affected.

**Fix.** An entry with last words also names its process, by its id and the namespace of that. Once the kernel says that the process has ended, the words are final too. Endpoints of that machine read them from the table,
and a witness that cannot take the port sends the notice to the latest peers from another. Every doubt counts as alive: an id that has been given out again, another namespace, or a kernel before 5.3. So no live rank is taken for dead.

A new endpoint with the same key removes the entry at its address. So one that is given such a port by chance draws another.

**Tests.** The scenario `taken_port_hides_exit`, and `TwoMachines.LastWords*`, which also show that a paused process's words are not final.

**Cost.** Four system calls in each sweep for each rank of a surviving job. A process that is its own witness starts that thread when it makes its first endpoint, and not when it enables it.

**Limit.** Nobody can answer at a port that has another owner. So a leader on another machine gets the words only if it had a session with the dead rank's monitor, and one of two notices arrives.
Otherwise the minority gives up, as it does if that machine has no witness left. [More peers are now told](taken_port_hides_distant_exit.md).
