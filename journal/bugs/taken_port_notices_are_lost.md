# A minority cannot go on if a dead rank's port has a new owner, and the notices of its exit are lost

This is what the fix for [taken_port_hides_distant_exit](taken_port_hides_distant_exit.md) left. If the machines are cut apart for 4 s just then, the job does not recover. No wrong answer follows, and a majority is not affected.
**Found by** the author of that fix.

**Cause.** Nobody can ask at a port that has another owner, and the witness speaks unasked only twice. By the source, the same holds in a large job whose leader is no peer of any rank of that machine.

**Weighed, and not built.** The witness could answer queries at a port of its own. But such an answer says that the address is vacant now, which it cannot know. It could end the session of a live successor that does not share its table.

**Fix.** The words need not come from the dead rank's port. A replacement reads those of its predecessor on its own machine, and reports them. Where there is no quorum, members pass all the words that they know up to the leader.
Words count only if they name that very member, as before. If no rank is left on that machine, one must be started there.

**Test.** The scenario `taken_port_notices_are_lost`.
