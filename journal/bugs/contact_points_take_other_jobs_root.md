# A surviving job took its port on all addresses of the root's subnet

**Found by** a model that tested [an attempt to fix `--join`](join_misses_hosts_other_address.md). A second job could not have that port at the machine's other address.

**Cause.** That attempt opened a contact point there even if `SENNIT_INTERFACE` named another address.

**Fix.** The attempt was undone.

**Failed.** A patch left the other addresses alone if `SENNIT_INTERFACE` chose among them, and on the root's machine. Its first version asked the fabric's settings, in which `join` has always filled the interface in, and so lost the gain for IPv6.
The second passed, but [left the root's machine without the gain](join_misses_root_machines_other_address.md).

**Test.** The scenario of this name.
