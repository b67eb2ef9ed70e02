# A paused holder of a contact point blocked replacements

With the root out of reach, a restarted rank knew only its own machine's contact point, whose port a paused rank held.

**Fix.** A rank that `sennit run` restarts goes to the members in its `RankRecord`. Under other launchers, name another machine of the job as the root.

**Test.** `Restart.NeedsNeitherTheRootNorTheContactPointOfItsMachine`. **Cost.** See [restart_needs_first_machines_name](restart_needs_first_machines_name.md).
