# A replacement joined another job

Job A lost its first machine, which later started job B. A went on announcing itself there, so B's replacement joined A and restored A's checkpoint.

**Cause.** An announcement did not name its job, the higher view number won, and a job announced itself to its first root for ever.

**Fix.** A server belongs to one job. A job announces itself to the root only while that machine holds one of its slots. A replacement asks by the identity in its `RankRecord`, or else by its name, follows the
referrals of one job, and takes the view of no other. A sibling is fixed with it: a job that was *waiting* for that machine's replacements took the ranks of a new job there.

**Tests.** The scenario `replacement_joins_another_job`, `OtherJobs.AJobThatAwaitsReplacements...`, `RegistryTest.RefersToOneJobOnly...`.

**Cost.** See [next_job_joins_the_last](next_job_joins_the_last.md). A first attempt let a root's stale referral displace the newer one from the record; the checkpoint tests caught that.
