# A minority is written off if a dead rank's port has a new owner

**This bug is open.** Rank 0 of two is killed. Rank 1 learns of that at once through shared memory, waits for the peer timeout, and gets `written_off`: "most of the job has exited".
**Found by** [a reviewer](review-survivors.md), once, on an overloaded machine whose ports other jobs shared. Another got the same log in every run, by binding the dead rank's ports while its launcher was held up.

**Cause.** A minority needs the last words of every absent rank. A witness gives them only once it has bound the port of that rank's monitor, which proves that they are final. That port is ephemeral, and any socket may be given it
before the witness looks: at once under `sennit run` unless that waits for a core, and within 200 ms otherwise. The port is then merely silent, which counts as having gone on. No wrong answer follows, and a majority is not affected.

**Why it is not fixed.** The words are still in the machine's table, but nothing there shows that their writer is dead: an entry names no process. What shared memory shows of the exit
reaches only the same machine, and an endpoint with the same key that gets the port removes the entry. A fix needs a second proof of death, and entries that outlive their addresses. A mistake in that would let two halves of a job go on,
so no attempt was made for a failure this rare.

**Test.** `tests/bugs/taken_port_hides_exit`, which is expected to fail.
