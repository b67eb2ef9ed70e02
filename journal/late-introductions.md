# Introductions after a slow join

**The problem.** An [introduction](first-contact.md) must be shown to be younger than the peer timeout (P5). Its receiver counted from its own birth, so the bound was loose by the length of the join.
From 8.5 s on, every first contact took the challenge, whose hellos [no bundle carries](fan-in.md). 8,000 real ranks [had joined in 9.1 s](where-the-time-goes.md) with `--survive`.
Reading the code showed two more cases: any recovery after the job's first 8.5 s, since it names all ranks again, and any job of over 2.4 hours, by the allowance for drift.

| option | verdict |
|---|---|
| The address table says how old each rank was. | It needs a field for each rank, in the table and in every view, and does nothing about drift. |
| A rank counts from the server's last "still waiting". | The notice would have to echo a time through the relay. And a server that has restarted may say so after its predecessor has sent the table. |
| `join` ends with a barrier. | It changes how a job fails whose rank exits at once, and does nothing about drift. |
| A clock that all ranks of two machines share. | It would serve MPI too. It needs a table in shared memory, and proof that two processes have one clock. Not built. |
| **Count from the latest barrier, all-reduce or all-gather that the program made anyway.** | Chosen. It sends nothing. Every recovery under `survive` begins with a barrier. |

A hello's size may never change, so the milestone's id and the time since it share the seven bytes of the old count. There is no room for both counts, and the sender must choose.
It cannot know how long the receiver waited in a collective. So it keeps to the old count while that leaves half of the timeout, and quick jobs behave as before.
A wrong choice costs the round trip that the challenge would have cost.

An id has 31 bits. Those of one group's calls are consecutive, so they recur only after two billion calls. One of another group or job matches one of the receiver's 16 with a chance of 1 in 130 million,
and matters only for a packet that the network has held for over 8.5 s.

**What remains.** A program that makes no such collective, and libfabric's clients, are as before. A rank that has waited over 8.5 s in the latest collective takes no introductions until the next.

**A review** held the packets of 2,000 first contacts for up to 18 s, with and without a milestone. None of 843,000 session packets that came too old was taken.
No test of old packets had failed when `is_recent` was made to take data *with* a hello as sent since the session opened, and `NoneIsTakenHoweverThoseOfAFirstContactAreDelayed` now does.
