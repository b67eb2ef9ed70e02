# A surviving job took its port on all addresses of the root's subnet

**Found by** a model that tested [the fix for `--join`](join_misses_hosts_other_address.md). A second job could not have that port at the machine's other address.

**Cause.** That fix opens a contact point there even if `SENNIT_INTERFACE` names another address.

**Fix.** If `SENNIT_INTERFACE` chooses among a machine's addresses in the root's subnet, the job leaves the others alone. So does the root's machine, whose name is known to stand for the root.

**Failed.** The first version asked the fabric's settings, in which `join` has always filled the interface in. That undid the older fix for IPv6.

**Test.** The scenario of this name.

**Limit.** A job that is given none of those addresses takes the port on all of them. The guide has always asked for the port to be free on each machine.
