# The first save of an epoch waits for ever for a rank whose `on_wait` threw

**How it showed.** Rank 1 waits in `Checkpoint::save`, and its `on_wait` throws just after rank 0 has come to the save. Rank 1 catches that, even calls `Checkpoint::abort`, and stays.
Rank 0's save never ends (20 s in the check), until rank 1 leaves. In any later save of the epoch rank 0 fails at once. No fault is needed. The check widens the window with an `on_wait` that takes a second;
otherwise it is the time that the abort's notice takes to arrive. By reading, `restore` and `begin_save` are the same.

**Found by** a tester of the core.

**Cause.** The first call splits the checkpoint's group off the world. The split had succeeded at rank 0, which went on into the new group.
Rank 1 aborted only the world, and never made the new group, so rank 0 took it for a slow member.

**Fix.** A rank whose `on_wait` throws there makes the group all the same, and aborts it (`Runtime::duplicate`). That costs one more round of notices after such an exception.
A program's own `split` cannot do so, since a rank that is interrupted does not know the members. To those who have the new group, it is a member that has not called yet.

**Test.** The scenario `first_save_outwaits_interrupted_rank`.
