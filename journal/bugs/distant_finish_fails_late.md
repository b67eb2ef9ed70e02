# `finish` fails after more than 10 s at long round trips, or after a wrong suspicion

**Found by** a model that tested 869f71c4. At a round trip of 300 ms it took 10.3 to 11.2 s, and at 200 ms 9.4 s.

**Cause,** by reading. `finish` fails on all or on none, so it needs the write-off. That takes an eighth of the peer timeout until the question, the whole of it for each member, and then several round trips to agree. After a wrong suspicion the eighth is a quarter.

**Why it stays.** Failing without agreement could fail some ranks while the job finishes. Starting the count earlier lets one bad link write a rank off for a shorter pause, and always asking early [caused needless recoveries](../tables.md#the-time-until-a-write-off). Agreeing in fewer round trips was not tried.

**Test.** The scenario of this name is an expected failure. It tries the long round trip only.
