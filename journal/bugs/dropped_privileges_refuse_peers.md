# A process that drops its privileges after opening an endpoint is refused by its own machine

**How it showed.** A service opened its endpoint as root and called `setuid`. Every local send to it then failed with `peer_refused`.

**Cause.** The kernel shows a client the user that called `listen`, and the handshake named the present one.

**Fix.** The server names the user that it was when it began to listen, and a client the user that it was when it connected.

**Test.** The scenario `dropped_privileges_refuse_peers`.

**Cost.** None.
