# A takeover gave up the last trace of a flushed history

**Found by** an independent test of 7244f609, made by a model.

**How it showed.** As in [a related bug](interrupted_commit_hides_confirmed_history.md), step 100 was flushed, one job died amid the commit of step 101, and the next amid its first write. A job that saw 101 only uncommitted then began afresh. A job with all disks restored that one's step 1, and removed the long history with no error.

**Cause.** The rule is that a disk shows a durable version until a later one is durable. `Write::tidy` removed the version and its mark once its own disk committed a later write. A takeover that lacked this disk recorded that write as interrupted, and nothing else was left to contradict it.

**Fix.** Only the keeper of a durable write removes older marks. The parts still go as before, so no more room is needed. The older mark shows the second history, and the job is refused until one is removed. An heir keeps older marks too, since the version that a leaver gives it may not be durable. The format is unchanged.

**What was left.** A leaver passed on only its latest commit, and no older mark. If that commit was cut short, and the heir has no mark of the history, the heir's disk is as exposed as before. So is a disk that an earlier release has tidied in that state. These were seen in the code, and not tried.

That needs a job which begins afresh unasked. [No job does so any more](../rolls.md): it needs `may_start_fresh`, and beside a leaver's copy or another disk's roll also `may_lack_disks`. A leaver now passes on all its marks too.

**Cost.** A few more empty files stay on a disk until the team next writes there or marks it. `sennit checkpoint list` shows them as superseded versions without files.

**Test.** The scenario of this name, which kills real jobs at those moments. It also shows that the job which begins afresh is refused without the word.
