# `sennit doctor` passed a firewall that lets only replies in

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** Both doctors sent from one port to the same port, so each firewall took the other's probes for replies.

**Fix.** Everything leaves from a port to which nothing is sent. Probes go to the agreed port, and answers to a free one. Two sockets would have been enough for this bug, but would pass a firewall that opens only the doctor's port.

**Test.** The scenario `doctor_passes_stateful_firewall`.

**Cost.** The doctor takes three ports.
