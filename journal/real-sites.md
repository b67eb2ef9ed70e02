# Real sites

Version 0.4 failed on ordinary networks where TCP worked: behind a firewall with a range of open ports, on a head node, and on a route with a smaller MTU than its
adapter's. Each is now a scenario in `tests/providers/scenarios`. Of the options below, only the chosen ones were built.

## Ports

A rank has up to five endpoints, and opens further flows when a path breaks. Fixed offsets from a base port would need the rank's place on its machine, which
not every launcher tells, and two jobs would collide. So each socket searches the range from a random start. Endpoints prefer even ports. Flows take only odd ones, and give them up to an endpoint, so
flows cannot use a range up. Since every source and destination is an open port, nothing depends on a firewall's memory, and no keepalives are needed for it.

## The address

Publishing every address and trying each pair, as Open MPI does, would make an endpoint's name a list. We kept one address, and choose it from evidence: the route to the
root, the route to the launcher's hosts, the address at which others have called the launcher, and `/etc/hosts`. A head node whose name is at 127.0.1.1, whose workers are only in DNS, and whose launcher lists no
hosts still takes the default route's. The error then names that address and `SENNIT_INTERFACE`.

A hello signs both addresses, and nothing is sent on the word of an unsigned source, so a rank behind NAT cannot be answered. The receiver returns a hint of 13 bytes to the translated source, and joining ends
after 2 s of such hints with no answer.

## The path

An exchange after 5 s of silence took 325 ms on a route with an MTU of 1450, against TCP's 1 ms. Each session that woke began with the adapter's MTU, and waited for
black-hole detection although the kernel had refused every packet. Now the route is asked first, the error queue reports `EMSGSIZE` and ICMP, and the machine's shared notes keep the answer.

QUIC validates ECN once for each connection. Thousands of sessions here share few paths, so ECN and offload are suspended for a machine, and only after losses in a row. A ping that uses the feature ends the suspension, so
ordinary loss costs one round trip without it.

With 1% loss, 500 steps of the night on four hosts suspended ECN 484 times (424-975) and offload never, and took 1.64 s against version 0.4's 1.63 s. Without loss they took 0.565 s (0.503-0.700) against
0.530 s (0.506-0.640), in eight runs each. Only the older build had LTO, so it is not known how much of that is the control message which each pure ACK now needs.
