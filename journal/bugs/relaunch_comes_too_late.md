# What happened

`sennit run P || sennit run P` on one machine, where the first rank failed before it joined, failed the whole job. Before waiting ranks were told of such an end, it had worked.

**Cause.** The others were told after 5 s, and the first launcher stays for 6 s after a failure.

**Fix.** They are told after 11 s. **Test.** `Joining.TakesARankWhoseLauncherIsRunAgain*`. **Cost.** They learn of a failure 6 s later.
