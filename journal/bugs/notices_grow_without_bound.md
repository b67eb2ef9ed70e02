# What happened

Notices for made-up groups grew a rank by 100 bytes each, for ever.

**Cause.** Failures that were heard early had no bound, nor had bounces, which went to any address that a notice named.

**Fix.** After 65,536 early failures, every group that the rank goes on to make fails, as after missed notices. A bounce goes to the real sender, and at most 1,024 wait for each.
At most 65,536 strangers are answered. A notice replaces an undelivered one for the same group and member, so ever earlier failures pile nothing up.

**Test.** The scenario `notices_grow_without_bound`: 5 MB after two million. Its notices had the code `ok`, which is now dropped at once, so it would have passed without
testing anything. They now have a valid code, and the check demands that over 200,000 were bounced.

**Cost.** None.
