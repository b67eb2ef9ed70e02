# A machine that failed amid a restore made an intact version count as lost

**Found by** the first form of the scenario `chained_jobs`, which once gave a `data_lost` whose record was not kept. That it had this cause is inferred: in teams of two, each disk that commits a version has all its parts.

**How it shows.** A team's only copy lies on a machine of another team. That machine lists it, and dies before the parts are read. The team got `data_lost`, after which a save could replace the version, although the disk was intact.

**Cause.** The disk of a lost lender counted as empty.

**Fix.** The survey notes that the job lacks a machine. The restore waits for it, and then reports that it cannot read that disk. The version does not count as met.

**Tests.** The scenario of this name. `chained_jobs` now checks each launcher's status and that every part has one reader. It accepts the refusal only if `sennit checkpoint verify` fails without the victim's disk, or if all machines lose power.

**Cost.** As in [late_spare_gives_older_version](late_spare_gives_older_version.md).
