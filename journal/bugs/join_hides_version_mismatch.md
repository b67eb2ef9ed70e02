# Joining between 0.3 and 0.4 waited for two minutes, and blamed a firewall

**How it showed.** A program of one version ran under the launcher of the other. `join` should fail with `version_mismatch`, and waited for its whole timeout. **Found by** a tester of what operators use, with a build of 0.3.

**Cause.** [Joining has moved to an epoch of its own](contact_point_talks_to_application.md), and that of 0.3 is in epoch 0. Both versions drop a hello of another epoch before they look at its signature.

**Fix.** The library's own endpoints refuse a hello of epoch 0. A rank whose server has not answered for 2 s also greets it in epoch 0, only to draw the refusal of 0.3.

**Rejected.** A hello of another length would settle both directions, and change the format for this alone.

**Test.** The scenario `join_hides_version_mismatch` imitates 0.3. The finder's check with the real 0.3 passes too.

**Cost.** One more endpoint while the server is silent. A program's endpoint that called one of the library's own by mistake got `peer_refused`, until [a later fix](dead_rank_is_blamed_on_the_key.md).
