# A peer that had ceased to be a hub was asked 15 times a second for good

**How it showed.** It was found in the source. A process that is short of processor time is a hub only for a while.

**Cause.** `PortChecks` was consulted only about hubs, so a peer that was singled out when it ceased to be one stayed so until its session ended.

**Fix.** The check is then forgotten.

**Test.** `Contract.APeerThatIsNoLongerAHubIsNoLongerSingledOut`.

**Cost.** None.
