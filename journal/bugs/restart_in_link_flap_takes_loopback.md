# A rank that restarted while its link was down joined at 127.0.0.1

**How it showed.** A rank crashed while its machine's link was down for 2 s. Its restart found no route to the root, bound to loopback, and was admitted through its neighbour. Later a rank of another machine did the same, found the first one's port vacant
on its own loopback, and so proved that it had exited. That healthy rank was written off, and the checkpoint was lost. Without `survive` the first restart already waited in vain. **Found by** a tester of what operators use.

**Cause.** With no route to the root, a rank took whatever interface was left, and kept it.

**Fix.** A rank's record has its IP address. Its restart waits for that for the peer timeout, and takes it. Any rank waits for a route to the root before it chooses an interface.
A replacement that cannot even resolve the root's name starts over if it finds itself on loopback and the job is not.

**Test.** The scenario `restart_in_link_flap_takes_loopback`.

**Cost.** A restart on a machine whose address has changed for good begins 8.5 s later.
