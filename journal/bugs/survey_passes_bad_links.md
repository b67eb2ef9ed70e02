# `sennit doctor --survey` passed 30% loss and a black-holed MTU

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** It made six small reads through the layer that hides both faults. It also failed with a fixed `SENNIT_PORT`, which its second endpoint tried to bind.

**Fix.** Over UDP, each pair with a direct path also trades the doctor's raw probes, small and large, and is judged by the same limits. Counting retransmissions was rejected, since a busy machine causes those too.

**Test.** The scenarios `survey_passes_bad_links` and `survey_fails_with_fixed_port`.

**Cost.** Each pair takes 226 more round trips. That was not tried on many machines.
