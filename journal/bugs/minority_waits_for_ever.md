# What happened

The majority's machine rebooted, and the last rank's first flow was broken. It never saw a bounce, and `recover` waited for ever. The simulator hid that by mending the flows.

**Cause.** The sockets of further flows were connected, so the kernel kept their ICMP errors from them, and a bounced path trial bears no session id.

**Fix.** Those sockets keep arrivals out with a filter, and their errors are read. A bounce counts if it quotes an envelope that we sealed for that peer. The simulator's network bounces on every flow, and
`mend_flows_of_a_minority` is gone.

**Tests.** The scenario `bounces_are_heard_on_further_flows`. Since 0.5 a bounce no longer ends a minority's wait, so the scenario of this name shows that a later launcher's proof reaches it.

**Cost.** A packet to the port of a further flow is now dropped in silence, where it used to bounce.
