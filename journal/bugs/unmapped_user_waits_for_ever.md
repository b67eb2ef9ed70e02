# A send from `nobody` in a rootless container neither ended nor failed

**How it showed.** A process in a user namespace, where it was user 65534 or unmapped, sent to a process of the same real user outside. The send had no completion after 25 s, and one in the other direction failed with `peer_refused`.
**Found by** a tester of the core.

**Cause.** The two chose different routes. The one inside cannot tell its own user from any other, and so chose UDP. The one outside saw its own user and a marker, dismissed each session over UDP, and tried shared memory, which the other refused.

So it was with any user, if either side was in a user namespace and the sender had no descriptor to spare: it could not look for the other, and chose UDP.

**Fix.** Such a process binds no marker, so both choose UDP. One without a descriptor goes by the marker, and so fails with `out_of_resources`, as it does outside a namespace.

**Test.** The scenario `unmapped_user_waits_for_ever`.

**Cost.** None.
