# With MPICH's `-genvnone`, the ranks did not get the job's key

**Found by** an independent test of 85853a21, made by a model. It shows at c69290e7 too.

**How it showed.** On hosts that share no key file, the first send failed with `peer_refused`. So it did with `-envnone`, `-genvlist` and `-envlist`.

**Cause.** `sennit mpirun` gives most variables to the launcher by `-genv`. The keys must stay off the command line, so it left those to be inherited, which these flags prevent.

**Fix.** The rule is that the ranks get every variable of ours. The command adds the keys' names to each list of variables, and takes `-genvnone` and `-envnone` for empty lists. It cannot add a list of its own, since the launcher refuses a second one.

**Cost.** Nothing more crosses the network: `mpirun -verbose` shows that the launcher sends its whole environment to each host even with `-genvnone`. But the command does not know where a program's own arguments begin, so it also changes one of those that is spelled exactly like these flags.

**What is left.** The flags are not seen in a `-configfile`, or with two dashes.

**Test.** The scenario of this name.
