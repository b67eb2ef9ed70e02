# A send to a lost member succeeded in another team

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** A new team drew a dead one's port, and got its peer number and its answers.

**Cause.** Members were listed by address.

**Fix.** The wide endpoint admits only the listed incarnation. When a new member has a lost one's port, the lost one's number moves to an address that nobody can have.

**Test.** The scenario `lost_members_number_reaches_new_team`.

**Cost.** Messages that the lost member had left are dropped at that point.
