# By default, `sennit mpirun` sent the job's key in the clear

**Found by** reading the code.

**How it showed.** A process that had only what `mpirun` sent joined the job. With `SENNIT_ENCRYPT=1` it was refused.

**Cause.** A job whose machines share no key file must start with no new step (`mpirun_needs_no_settings`). All that its ranks have in common is then what `mpirun` has sent, so the key was that.

**Fix.** The rule is that what `mpirun` sends is never enough to work out a key that the command makes. The key is the command's key file mixed with a nonce, and `mpirun` carries only the nonce, a public key and a signature by which a rank knows the right key.
A rank whose own file gives another key announces a public key on its standard error, and the command sends the key to a port of that rank, encrypted for it. Each process decides alone and all reach one key, so spawned ranks need nothing more, and no MPI's interface is used.

**Not chosen.**

- To demand the file wherever the launcher has one would stop jobs that run without a shared home, since any use of the library may have made it.
- To accept the sent key as well, or to fall back on it, would still admit whoever has that.
- A trial run could compare the files. But it would not see the home that a rank's script or container gives it.
- Public keys in the endpoints' names would give each pair a secret. But heartbeats, relays' envelopes, exit notices and shared memory all use the one key of the job.
- Rank 0 could hand the key out through PMIx and MPICH's PMI, which would need no port. But a spawned rank would need its parent to answer from within `MPI_Comm_spawn`, and under ULFM rank 0 may be dead. Only the command lasts as long as the job, and no launcher carries data from it to every rank once they run.
- The ranks could call a port of the command's. That would need an opening in the firewall of a login node, and could not tell a rank from whoever has read the launch.

**Cost.** The command makes the key file if there is none. A rank that lacks the file must be within reach of the command's machine, and have its standard error forwarded. Otherwise it warns after 5 s, and fails after 2 minutes. A lost answer costs a second.

**Later.** `SENNIT_KEY` was still passed on, and plain `mpirun` and `srun` still gave keys away. [That has been fixed too](../no-key-in-the-clear.md).

**Tests.** The scenario of this name, whose stranger is a process outside the job, and `mpirun_sends_chosen_key`. `mpirun_hands_key_out_unread` records the link, `mpirun_hands_key_out` has spawned ranks, scripts, a firewall and TCP on each MPI, and `mpirun_says_that_key_is_blocked` has the warning.
