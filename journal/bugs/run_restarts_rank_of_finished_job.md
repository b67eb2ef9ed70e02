# `sennit run` spent all its restarts on a job that had finished

**Found by** an independent study of 9eaccee6, made by a model. A rank crashed just before its job finished without it. Each restart found the members gone, failed, and was restarted for that. With `--restart 3` the machine was held for 90 s.

**Cause.** The launcher took that exit for one more crash.

**Fix.** A restart that finds its job over says so in its rank's record, as a member that has finished does, and the launcher starts no other.

**Test.** The scenario of this name.

**Cost.** If the members had all crashed, a later restart can no longer wait for a new job at the same root. Start that machine's command again, as on the others.
