# With MPICH's `-genvnone`, the ranks do not get the job's key

**Found by** an independent test of 85853a21, made by a model. It shows at c69290e7 too.

**How it showed.** On hosts that share no key file, the first send failed with `peer_refused`. So it did with `-envnone`, `-genvlist` and `-envlist`.

**Cause.** `sennit mpirun` gives most variables to the launcher by `-genv`. The keys must stay off the command line, so it left those to be inherited, which these flags prevent.

**An attempt that was undone.** 0cc0556e added the keys' names to each list of variables, and took `-genvnone` and `-envnone` for empty lists. It could not add a list of its own, since the launcher refuses a second one.
But the command does not know where a program's own arguments begin. An independent test of 2a6deeeb, made by a model, showed that a program's own `-envlist a.txt` was changed with no error, which is worse than a refusal.
The attempt also missed `-genvlist=A`, `HYDRA_ENV=none` and a `-configfile`.

**Test.** The scenario of this name, which is expected to fail.
