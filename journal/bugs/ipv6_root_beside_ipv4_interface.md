# A root of the other IP version made `join` wait, and blame a firewall

**Found by** a review of the known issues, made by a model. It showed as the title says.

**Cause.** Nothing compared the two addresses.

**Fix.** `resolve_root`, which ranks, launchers and the doctor all use, refuses them at once.

**Test.** The scenario `ipv6_root_beside_ipv4_interface`.

**Cost.** None.
