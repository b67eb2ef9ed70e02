# `sennit top` showed one team as if it were the whole job

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** A rank named only the peers of its own endpoint, which are its team. The wide endpoint counted as another rank.

**Fix.** Each view gives the domain the addresses of all members, and the wide endpoint's traffic and waits count as its rank's.

**Test.** The scenario `top_shows_only_one_team`.

**Cost.** In a job with teams, each rank keeps 18 bytes for each member.
