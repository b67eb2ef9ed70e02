# The tcp provider

Some sites drop all UDP. A transport of its own over TCP could skip our checksums and acknowledgements, but would have to keep the five promises a second time. So `tcp` is a datagram provider, and a
connection is only a cache: closing one loses packets, which the reliability layer repeats. That makes a bound on connections simple, and lets a stalled connection be dropped before TCP's backoff outlasts the deadline.

A crash is found only by the peer timeout, since a reset is no more proof than ICMP is.
