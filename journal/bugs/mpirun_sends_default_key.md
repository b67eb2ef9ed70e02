# By default, `sennit mpirun` sends the job's key in the clear

**Found by** reading the code.

**How it shows.** A process that has only what `mpirun` sent joins the job. With `SENNIT_ENCRYPT=1` it is refused.

**State.** It is open. A job whose machines share no key file must start with no new step (`mpirun_needs_no_settings`). All that its ranks have in common is then what `mpirun` has sent, so no key that is derived from it can be secret. Only an exchange of public keys can give them one. These ways were weighed, and none was built:

- To demand the file wherever the launcher has one would stop jobs that now run without a shared home, since any use of the library may have made it.
- To accept both the sent key and one that is mixed with the file's would still admit whoever has the first.
- A trial run could compare the files. But it would not see the home that a rank's script or container gives it, and MPICH has no flag that replaces the program.
- Public keys in the endpoints' names would give each pair a secret. But heartbeats, relays' envelopes, exit notices and shared memory all use the one key of the job.
- Rank 0 could draw that key, and encrypt it for each rank's public key. This would work, but needs a collective exchange through the launcher before the first endpoint opens, in PMIx and in MPICH's PMI, and again for spawned ranks.

**Test.** The scenario of this name is expected to fail. Its stranger is a process outside the job. An earlier form demanded that a rank with another home be refused, which no fix could have met together with `mpirun_needs_no_settings`.
