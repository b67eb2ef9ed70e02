# A surviving job takes its port on all addresses of the root's subnet

**Found by** a model that tested [the fix for `--join`](join_misses_hosts_other_address.md). A second job could not have that port at the machine's other address.

**Cause.** That fix opens a contact point there even if `SENNIT_INTERFACE` names another address. It stays, because the older bug left survivors waiting for ever, while this one is refused at once.

**State.** It is open. No fix was tried, and it has no test yet.
