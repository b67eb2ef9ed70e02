# Over `tcp`, a blocked port is reported late among hundreds of idle sessions

**Found by** a model that tested d33bbbd2.

**How it showed.** A machine had 300 or 600 idle waits, and a firewall blocked one peer's port. The last error came after 15 to 21 s. Over `udp`, or with 100 waits, all came within 8.5 s.

**Cause.** It is not traced. Connections that the peer has made use other ports, and probably renew its lease. Each session must then find the block by itself, as in `idle_pair_of_ports_is_reported_late`.

**State.** It is open, and no fix was built. Two were weighed. If only accepted connections renewed a lease, a machine whose firewall lets connections only out would count as blocked, although its sessions work.
If all connections left from the listening port, a stalled one could not be replaced on another flow.

**Test.** The scenario of this name is an expected failure.
