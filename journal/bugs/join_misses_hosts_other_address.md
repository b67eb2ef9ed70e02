# `--join HOST` got no answer if that name was not the address of the host's ranks

**Found by** an independent test of a86206d6, made by a model, on IPv6 hosts with two addresses, and with `SENNIT_INTERFACE` on another network than the hosts' names.

**Cause.** A contact point listened only at its rank's address.

**Fix.** A machine also opens one at each of its other addresses in the root's subnet, since that is the network by which the user names machines.

**Test.** The scenario of this name.

**Cost.** A thread and a socket for each such address.

**Rejected.** Listening everywhere would open a port on networks that the user has kept the job off. So where the names lie in several routed subnets that the ranks do not use, `--join` still needs a rank's address.
