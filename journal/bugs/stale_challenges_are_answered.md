# What happened

An endpoint answered path challenges that had lain in its socket for seconds. It is meant to skip those, or one that has fallen behind may never catch up.

**Cause.** A path trial was known by its size of 61 bytes. Since challenges and responses are padded to 512, the rule applied to none of them.

**Fix.** It is known by its step.

**Test.** `Amplification.APathChallengeThatHasLainUnreadForSecondsDrawsNothing`.

**Cost.** None: it is the behaviour of 0.3.
