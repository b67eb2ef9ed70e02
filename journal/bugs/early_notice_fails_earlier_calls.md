# A wrong call fails the right calls before it, if a member is late in making the group

**How it shows.** Rank 0 starts a valid asynchronous sum in a new group, and then a call with a wrong root. If rank 1 has not yet made the group when it hears of that, the sum fails on both ranks
with `invalid_argument`. If rank 1 has made the group and is only late in calling, the sum succeeds. Under load it also happens straight after `split`, and for disagreements, with no delay added.
**Found by** a tester of the core.

**Promise bent.** group.hpp says that the wrong call fails, "and so does every later call"; `late_failure_refuses_earlier_call` holds the earlier ones to succeed. No page says that they may fail. Minor: no result is wrong.

**Cause.** A rank that heard of the failure of a group that it did not have refused all of that group's messages, in case it had removed it. If it then made the group, every call had to fail.

**Fix.** A rank knows which groups it has removed ([late_maker_hides_exit](late_maker_hides_exit.md)). In one that it has yet to make it refuses only the call that failed, as a member does that is merely late in calling.

**Test.** The scenario `early_notice_fails_earlier_calls`.

**Cost.** None.

**Left.** A rank that has removed 65,536 groups in one epoch can no longer be sure, and acts as before. To refuse too little would keep a sender waiting for ever ([forgotten_group_hangs_sender](forgotten_group_hangs_sender.md)).
