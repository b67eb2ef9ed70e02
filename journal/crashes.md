# Reporting a crash at once

A rank that had returned from `main` was "dead, paused or cut off" after 9 s, though its machine could have said at once
that it was gone. Something that outlives the process has to speak for it.

| who speaks | verdict |
|---|---|
| The kernel, closing a TCP connection | A descriptor and a connection for each peer: what this library exists to avoid. |
| Another process of the machine, or the launcher | It could sign the news, but there need not be one, and it does not know the dead one's peers. |
| A child forked to wait for its parent | A daemon by another name, which batch systems kill with the rest. |
| **The kernel, by ICMP "port unreachable"** | Chosen. It quotes the packet, and so the session's id: the same evidence that ends a session by a reset. |

Shared memory already had its evidence, a doorbell that no longer exists. It now has the same name, `peer_exited`.

## The traps

- With `IP_RECVERR`, an ICMP error makes the socket's next call fail, whoever it is for. A failed send is therefore repeated
  once, and any failure tells the reader to look at the error queue. A healthy socket makes no further system call.
- The error queue is read only when the socket is empty, or a peer's last acknowledgements would be overtaken by its death.
- A hello that bounces proves nothing if the peer may not have started yet. It counts only for a peer that was met before,
  or under `EndpointOptions::peers_have_started`, which a `Job` sets.
- Our nonce is in every hello of an attempt. A bounce from before the peer started must not end the session that opened
  afterwards, so only a confirmation, which echoes the peer's nonce, counts then.

## What it does not do

The evidence is drawn by a packet, so the time to the report is the gap between keepalives. Linux sends one machine six such
errors at once and then one a second. That would leave most of 24 waiters on one machine to the timeout, so whoever gets one
notes it in the machine's shared memory, where the others look when a keepalive goes unanswered. That note ends sessions, so it is three
hashed words and not one. When many processes of a machine die together the limit still delays some reports. A host's
firewall that rejects packets sends the very same message as a closed port; a router's differs by its source, and is ignored.
Under encryption an eavesdropper could forge the message, so it is not used.
