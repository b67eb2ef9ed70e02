# Ranks went on for a moment after their launcher was killed

**How it showed.** `Survival.ARankIsReplacedAfterTheFirstMachineHasMoved` failed once in six runs of the whole suite. Two ranks outlived their launcher for long enough to vote on the loss of a third. The other
half of the job then rightly gave up, since the dead might have gone on without it.

**Cause.** The fix of [ranks_outlive_their_launcher](ranks_outlive_their_launcher.md) has the guard search all of `/proc` before it kills the group, which is slow on a busy machine.

**Fix.** The guard first stops the processes that the launcher started.

**Test.** That test, unchanged, beside 6,000 sleeping processes: it failed 2 runs of 8 before, and 0 of 32 after.

**Cost.** None.
