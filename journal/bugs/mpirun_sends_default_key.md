# By default, `sennit mpirun` sends the job's key in the clear

**Found by** reading the code.

**How it shows.** A rank that has only what `mpirun` sent joins the job. With `SENNIT_ENCRYPT=1` it is refused.

**State.** It is open. The key file can serve only if all ranks have the same one, and they must choose before they can exchange anything. These ways were weighed, and none was built:

- To demand the file wherever the launcher has one would stop jobs that now run without a shared home, since any use of the library may have made it.
- A trial run that compares the files needs the program taken out of `mpirun`'s arguments, for which MPICH has no flag.
- An exchange of public keys in the endpoints' names would need no file, but needs a new handshake.

**Test.** The scenario of this name is expected to fail.
